#!/usr/bin/env bash
# sccache's WebDAV storage, on each host's HTTP listener.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

write_c_project "$local_directory/project"
make -s -j2 -C "$local_directory/project"

build_project() {
  local directory=$local_directory/host$1
  configure_sccache "$directory" "${urls[$1]}"
  write_c_project "$directory"
  sccache --start-server >/dev/null
  trap 'sccache --stop-server >/dev/null' EXIT
  make -s -j2 -C "$directory" LAUNCHER=sccache
  sccache --show-stats --stats-format json >"$directory.json"
  diff -r "$local_directory/project" "$directory"
  jq -e '.stats | .cache_read_errors + .cache_write_errors == 0' "$directory.json" >/dev/null ||
    exit_with_error "cache errors: $(<"$directory.json")"
}

check_hits() {
  local hit_count
  hit_count=$(jq '.stats.cache_hits.counts | add // 0' "$local_directory/host$1.json")
  ((hit_count == source_count)) || exit_with_error "$hit_count hits for $source_count sources"
  echo "sccache: $hit_count of $source_count hits"
}

fill_cache_then_expect_hits build_project check_hits
build_during_eviction build_project
