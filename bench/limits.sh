#!/usr/bin/env bash
# limits.sh [POOLFS]: times large files and directories through two mounts, each case at a tenth of
# its size and at full size, and checks the results. Needs 13 GiB in /dev/shm.
set -euo pipefail
shopt -s inherit_errexit

poolfs=$(realpath "${1:-$(dirname "$0")/../build/release/poolfs}")
cluster=$(mktemp -d /dev/shm/poolfs-limits.XXXXXX)
trap '"$poolfs" cluster down "$cluster" >/dev/null; rm -rf --one-file-system "$cluster"' EXIT
"$poolfs" cluster up "$cluster" --hosts 2 --size 12G --max-entries 2500k >/dev/null
writer=$cluster/host0
reader=$cluster/host1

# measure LABEL COMMAND...
measure() {
  local start=${EPOCHREALTIME/./}
  "${@:2}"
  printf '%-44s %8d ms\n' "$1" $(((${EPOCHREALTIME/./} - start) / 1000))
}

# A large file repeats this part. Its size is no power of two, so a wrapped offset is detected.
head --bytes 257M /dev/urandom >"$cluster/part"
write_large_file() {
  for _ in $(seq "$1"); do dd if="$cluster/part" bs=1M status=none; done >"$writer/large"
}
read_large_file() { dd if="$reader/large" of=/dev/null bs=1M status=none; }
verify_large_file() {
  for _ in $(seq "$1"); do cat "$cluster/part"; done | cmp - <(dd if="$reader/large" bs=1M status=none)
}

copy_sparse_file() {
  truncate --size "$1" "$writer/sparse"
  echo end >>"$writer/sparse"
  cp "$reader/sparse" "$reader/copy"
  [[ $(tail --bytes 4 "$writer/copy") == end ]]
  rm "$writer/sparse" "$writer/copy"
}

create_entries() (
  mkdir "$writer/directory"
  cd "$writer/directory"
  seq "$1" | xargs touch
)
list_entries() { [[ $(find "$reader/directory" -mindepth 1 -printf . | wc --bytes) == "$1" ]]; }
prune_entries() { [[ $("$poolfs" prune "$reader/directory" "${@:2}" 2>/dev/null) == "removed $1 "* ]]; }

for size in 1 10; do
  measure "file of ${size}G: write" write_large_file $((4 * size))
  measure "file of ${size}G: read" read_large_file
  verify_large_file $((4 * size))
  measure "file of ${size}G: remove" rm "$reader/large"
done
for size in 100G 1T; do
  measure "sparse file of $size: create, copy, remove" copy_sparse_file $size
done
for count in 100000 1000000; do
  measure "$count entries: create" create_entries $count
  measure "$count entries: list" list_entries $count
  "$poolfs" cache create --independent "$writer/directory"
  measure "$count entries: prune, scan only" prune_entries 0 --max-age 1w
  measure "$count entries: prune, remove all" prune_entries $count --max-age 0
  rmdir "$writer/directory"
done
"$poolfs" cluster down "$cluster" >/dev/null
"$poolfs" fsck "$cluster/pool" | tail --lines 1
