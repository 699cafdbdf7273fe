#!/usr/bin/env bash
# ccache, with its cache directory in the pool, and with `file:` and `http:` remote storage.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

write_c_project "$local_directory/project"
make -s -j2 -C "$local_directory/project"

build_project() {
  local index=$1 mount=$2
  export CCACHE_TEMPDIR=$local_directory/tmp$index CCACHE_STATSLOG=$local_directory/$mode$index.log
  if [[ $mode == directory ]]; then
    export CCACHE_DIR=$mount/ccache
  else
    export CCACHE_DIR=$local_directory/ccache$index
    export CCACHE_REMOTE_STORAGE="file:$mount/remote|update-mtime=true" CCACHE_REMOTE_ONLY=1
    [[ $mode != http ]] || CCACHE_REMOTE_STORAGE=${urls[index]}/http
  fi
  write_c_project "$mount/$mode$index"
  make -s -j2 -C "$mount/$mode$index" LAUNCHER=ccache
  diff -r "$local_directory/project" "$(get_next_mount "$index")/$mode$index"
}

check_hits() {
  local hit_count
  hit_count=$(grep -cE '^(direct|preprocessed)_cache_hit$' "$local_directory/$mode$1.log" || true)
  ((hit_count == source_count)) || exit_with_error "$mode: $hit_count hits for $source_count sources"
  echo "ccache $mode: $hit_count of $source_count hits"
}

for mode in directory remote ${urls[0]:+http}; do
  fill_cache_then_expect_hits build_project check_hits
  build_during_eviction build_project
  # The next eviction must find entries of the next mode.
  rm -rf "${mounts[0]}"/{ccache,remote}
done
