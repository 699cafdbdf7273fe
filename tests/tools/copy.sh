#!/usr/bin/env bash
# tar, cp -a and rsync preserve content, modes, owners, times, holes and links.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

tree=$local_directory/tree
cp -a /usr/src/googletest/googlemock "$tree"
(
  cd "$tree"
  head -c 3000000 /dev/urandom >large
  ln large src/hard-link
  ln -s ../README.md src/symbolic-link
  ln -s missing dangling-link
  mkfifo fifo
  truncate -s 8M sparse
  echo end >>sparse
  touch empty $'line\nbreak' $'not-utf8-\xff'
  # rsync does not set a time that is in the same second as the one that the copy already has.
  find . -exec touch -h -d '1 hour ago' {} +
  touch -d '2001-02-03 04:05:06.789012345' empty
  chmod 2750 cmake
  chmod 400 large
  if ((EUID == 0)); then chown -h 1234:5678 empty dangling-link; fi
)

describe_tree() {
  cd "$1"
  find . -type d -printf '%p %m %U:%G %T@\n' -o -printf '%p %y %m %U:%G %T@ %s %n %l\n' | sort
  find . -type f -exec sha256sum {} + | sort
}

compare_trees() { diff -a <(describe_tree "$tree") <(describe_tree "$1"); }

copy_with_tar() {
  mkdir "$2"
  tar -c --format=posix --sparse -C "$1" . | tar -x -p -C "$2"
}
copy_with_cp() { cp -a "$1" "$2"; }
copy_with_rsync() { rsync -aHS "$1/" "$2"; }

# Into the pool on one host, then within the pool and out of it on another.
copy_and_compare() {
  local other_mount
  other_mount=$(get_next_mount "$1")
  "copy_with_$tool" "$tree" "$2/$tool$1"
  "copy_with_$tool" "$other_mount/$tool$1" "$other_mount/$tool$1-copy"
  "copy_with_$tool" "$2/$tool$1-copy" "$local_directory/$tool$1"
  compare_trees "$other_mount/$tool$1"
  compare_trees "$local_directory/$tool$1"
  rm -rf "${2:?}/$tool$1" "$2/$tool$1-copy"
}

start_random_eviction
for tool in tar cp rsync; do run_on_all_hosts copy_and_compare; done
