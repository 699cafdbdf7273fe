#!/usr/bin/env bash
# listings.sh mmap|tcp SHAPE [POOLFS]: times the programs that list and remove a tree, through a
# mount. SHAPE is CHAINSxDEPTHxFILES: 1x1x100000 is one large directory, 2000x1x5 many small ones,
# and 1x500x1 a deep tree. Needs go and python3. PROGRAMS selects some of the programs.
set -euo pipefail
shopt -s inherit_errexit

IFS=x read -r chain_count depth file_count <<<"$2"
poolfs=$(realpath "${3:-$(dirname "$0")/../build/release/poolfs}")
cluster=$(mktemp -d /dev/shm/poolfs-listings.XXXXXX)
program_directory=$(mktemp -d)
trap '"$poolfs" cluster down "$cluster" >/dev/null
  rm -rf --one-file-system "$cluster" "$program_directory"' EXIT
"$poolfs" cluster up "$cluster" --hosts 2 --transport "$1" --size 2G \
  --max-entries $((100000 + 3 * chain_count * depth * (file_count + 2))) >/dev/null
tree=$cluster/host1/tree

cat >"$program_directory/remove_all.go" <<'EOF'
package main
import "os"
func main() { if err := os.RemoveAll(os.Args[1]); err != nil { panic(err) } }
EOF
go build -o "$program_directory/remove_all" "$program_directory/remove_all.go"

create_tree() {
  python3 - "$cluster/host0/tree" "$chain_count" "$depth" "$file_count" <<'EOF'
import os, sys
chain_count, depth, file_count = map(int, sys.argv[2:])
os.mkdir(sys.argv[1])
for chain in range(chain_count):
    os.chdir(sys.argv[1])
    for level in range(depth):
        name = "z" if level else f"chain{chain}"
        os.mkdir(name)
        os.chdir(name)
        for index in range(file_count):
            os.mknod(f"{index:032}")
EOF
}

run_program() {
  case $1 in
    ls-f) ls -fR "$tree" ;;
    ls-l) ls -lR "$tree" ;;
    find) find "$tree" ;;
    rm-rf) rm -rf "$tree" ;;
    remove-all) "$program_directory/remove_all" "$tree" ;;
    prune) "$poolfs" prune "$tree" --max-age 0 ;;
    *) echo "unknown program '$1'" >&2 && return 2 ;;
  esac
}

for program in ${PROGRAMS:-ls-f ls-l find rm-rf remove-all prune}; do
  [[ -e $tree ]] || create_tree
  [[ $program != prune ]] || "$poolfs" cache create --independent "$tree"
  start_time=${EPOCHREALTIME/./}
  run_program "$program" >/dev/null
  printf '%-12s %8d ms\n' "$program" $(((${EPOCHREALTIME/./} - start_time) / 1000))
  [[ $program != prune ]] || rm -rf "$tree"
done
