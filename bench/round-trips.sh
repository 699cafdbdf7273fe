#!/usr/bin/env bash
# Counts the round trips to a memory server and the FUSE requests of one hit, miss and store in each
# pattern of `poolfs bench`. A run without operations measures the setup and the idle traffic, and
# is subtracted.
#
# Usage: bench/round-trips.sh POOLFS [MEASURED_POOLFS]
# POOLFS generates the load. MEASURED_POOLFS, by default the same, is the server and the mount.
# Objects have 30,000 bytes, and hits are repeated ones. FUSE_TRANSPORT is passed to the mount.
# STATES selects among "unpinned pinned cache-tree". Version 1.0 has no cache trees.
set -euo pipefail

generator=${1:?usage: bench/round-trips.sh POOLFS [MEASURED_POOLFS]}
poolfs=${2:-$generator}
directory=$(mktemp -d /dev/shm/round-trips.XXXXXX)
mount_point=$directory/mount
pids=()

clean_up() {
  if mountpoint -q "$mount_point"; then fusermount3 -uz "$mount_point"; fi
  if ((${#pids[@]} > 0)); then kill "${pids[@]}" 2>/dev/null || true; fi
  wait
  rm -rf --one-file-system "$directory"
}
trap clean_up EXIT

# wait_for_match LOG PATTERN: prints the first match.
wait_for_match() {
  for _ in {1..600}; do
    if grep -s -m1 -oE "$2" "$1"; then return; fi
    sleep 0.1
  done
  echo "$1 has no match for '$2' after 60 s: $(<"$1")" >&2
  return 1
}

# sum_metric URL NAME_PREFIX: omits FORGET requests, for which no system call waits.
sum_metric() {
  curl -fsS "$1" |
    awk -v prefix="$2" 'index($1, prefix) == 1 && !/forget/ { sum += $2 } END { printf "%d", sum }'
}
get_batch_count() { sum_metric "$server_metrics" poolfs_server_batches_total; }
get_request_count() { sum_metric "$mount_metrics" poolfs_mount_request_duration_seconds_count; }

# count_events PATTERN OPERATION RATE: prints the numbers of operations, batches and requests.
count_events() {
  local batch_count request_count operation_count
  batch_count=$(get_batch_count)
  request_count=$(get_request_count)
  operation_count=$("$generator" bench "$mount_point" --pattern "$1" --cache-name "$cache_name" --json \
    --mix "$2=1" --rate "$3" --duration 3s --clients 1 --sizes 30000 --shared-names 16 \
    --working-set 1G --keep 2>"$directory/bench.log" | jq ".total.operations.$2.count") ||
    { cat "$directory/bench.log" >&2 && return 1; }
  echo "$operation_count $(($(get_batch_count) - batch_count)) $(($(get_request_count) - request_count))"
}

mkdir "$mount_point"
"$poolfs" mkfs "$directory/pool" --size 1G &>"$directory/mkfs.log" ||
  { cat "$directory/mkfs.log" >&2 && exit 1; }
"$poolfs" serve "$directory/pool" --listen 127.0.0.1:0 --metrics-listen 127.0.0.1:0 \
  &>"$directory/server.log" &
pids+=($!)
server_url=$(wait_for_match "$directory/server.log" 'tcp://[0-9.:]+')
"$poolfs" mount "$server_url" "$mount_point" --foreground --metrics-listen 127.0.0.1:0 \
  --fuse-transport "${FUSE_TRANSPORT:-auto}" &>"$directory/mount.log" &
pids+=($!)
wait_for_match "$directory/mount.log" mounted >/dev/null
server_metrics=$(wait_for_match "$directory/server.log" 'http://[^ ]+')
mount_metrics=$(wait_for_match "$directory/mount.log" 'http://[^ ]+')

echo "pattern directories operation round_trips fuse_requests"
for pattern in minimal ccache bazel; do
  for state in ${STATES:-unpinned pinned cache-tree}; do
    cache_name=$pattern-$state
    if [[ $state == cache-tree ]]; then "$poolfs" cache create "$mount_point/$cache_name" >/dev/null; fi
    count_events "$pattern" publish 300 >/dev/null # Creates the entries and warms the host's hints.
    if [[ $state != unpinned ]]; then
      find "$mount_point/$cache_name" -type d -exec "$poolfs" pin {} + >/dev/null
    fi
    count_events "$pattern" miss 0.001 >/dev/null # The first setup after stores takes more batches.
    idle_counts=$(count_events "$pattern" miss 0.001)
    for operation in hit miss publish; do
      counts=$(count_events "$pattern" "$operation" 100)
      awk -v row="$pattern $state $operation" \
        '{ printf "%s %.1f %.1f\n", row, ($5 - $2) / $4, ($6 - $3) / $4 }' <<<"$idle_counts $counts"
    done
  done
done
