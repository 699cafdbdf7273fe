#!/usr/bin/env bash
# Each linker reads objects and an archive from the pool, and writes its output there. gold, lld and
# mold write through a shared mapping.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

for directory in "$local_directory/project" "${mounts[0]}/project"; do
  write_c_project "$directory"
  make -s -j2 -C "$directory"
  (cd "$directory" && ar rcsD parts.a part[1-9]*.o)
done
expected_output=$("$local_directory/project/program")

# link_program DIRECTORY OUTPUT
link_program() { (cd "$1" && gcc -fuse-ld="$linker" part0.o parts.a -o "$2"); }

link_and_compare() {
  local output=$linker$1 other_view
  other_view=$(get_next_mount "$1")/project
  # The second link replaces a file that another host has executed.
  for _ in 1 2; do
    link_program "$2/project" "$output"
    cmp "$local_directory/project/$linker" "$other_view/$output"
    [[ $("$other_view/$output") == "$expected_output" ]] || exit_with_error "$linker: wrong program output"
  done
}

for linker in bfd gold lld mold; do
  link_program "$local_directory/project" "$linker"
  # Before Linux 6.6 a shared mapping fails with ENODEV. gold and lld then write a buffer instead.
  if [[ $linker == mold ]] && ! printf '6.6\n%s\n' "$(uname -r)" | sort --check=quiet --version-sort; then
    message=$(link_program "${mounts[0]}/project" mold 2>&1) && exit_with_error "mold did not fail"
    [[ $message == *"No such device"* ]] || exit_with_error "mold: unexpected error: $message"
    continue
  fi
  run_on_all_hosts link_and_compare
done
