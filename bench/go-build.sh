#!/usr/bin/env bash
# go-build.sh POOLFS POOL [PACKAGE...]: times warm Go builds, of the standard library by default,
# with each kind of cache in random order. Prints the median, lowest and highest milliseconds of
# ROUNDS builds, and the median's ratio to tmpfs. Needs Go 1.24, and an empty POOL of 2 GiB.
#   tmpfs     GOCACHE on tmpfs
#   mount     GOCACHE in a pinned cache tree
#   first     `poolfs go-cache` without local copies, on a new mount: another host has built it all
#   repeated  `poolfs go-cache` with local copies
set -euo pipefail

poolfs=$(readlink -f "$1") pool=$2 packages=("${@:3}")
((${#packages[@]} > 0)) || packages=(std)
directory=$(mktemp -d /dev/shm/poolfs-go-XXXXXX)
export CGO_ENABLED=0 GOPROXY=off GOTMPDIR=$directory

start_mount() {
  : >"$directory/log"
  "$poolfs" mount "$pool" "$directory/mount" --foreground --http-listen 127.0.0.1:0 2>"$directory/log" &
  mount_pid=$!
  until grep -q ' mounted ' "$directory/log"; do
    kill -0 "$mount_pid" || { cat "$directory/log" >&2 && exit 1; }
    sleep 0.05
  done
  url=$(sed -n 's/.*serving cache trees on //p' "$directory/log")/cache/go
}

stop_mount() { kill "$mount_pid" && wait "$mount_pid"; }

# run_build KIND: prints the microseconds.
run_build() {
  local cache=$directory/unused program='' start_time
  case $1 in
    tmpfs) cache=$directory/tmpfs ;;
    mount) cache=$directory/mount/cache/directory ;;
    *) program="$poolfs go-cache $url --local-directory $directory/$1" ;;
  esac
  start_time=${EPOCHREALTIME/[.,]/}
  GOCACHE=$cache GOCACHEPROG=$program go build -v -trimpath -o /dev/null "${packages[@]}" \
    2>"$directory/compiled"
  echo $((${EPOCHREALTIME/[.,]/} - start_time))
}

mkdir "$directory/mount"
trap 'stop_mount; rm -rf --one-file-system "$directory"' EXIT
start_mount
"$poolfs" cache create "$directory/mount/cache"
for kind in tmpfs mount repeated; do run_build $kind >/dev/null; done
"$poolfs" pin --depth 1 "$directory/mount/cache/directory" >/dev/null

for ((round = 0; round < ${ROUNDS:-11}; round++)); do
  stop_mount
  start_mount
  rm -rf "$directory/first"
  run_build mount >/dev/null
  for kind in $(shuf -e tmpfs mount first repeated); do
    run_build "$kind" >>"$directory/$kind.times"
    [[ ! -s $directory/compiled ]] || { echo "$kind missed: $(<"$directory/compiled")" >&2 && exit 1; }
  done
done

for kind in tmpfs mount first repeated; do
  echo "$kind $(sort -n "$directory/$kind.times" | xargs)"
done | awk '{ median = $(int(NF / 2) + 1) } NR == 1 { reference = median }
  { printf "%-9s %6.0f (%.0f to %.0f) %5.2fx\n", $1, median / 1e3, $2 / 1e3, $NF / 1e3, median / reference }'
