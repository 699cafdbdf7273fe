#!/usr/bin/env bash
# Turborepo's remote cache with signed artifacts, on each host's HTTP listener.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=node/workspace.sh
source "$(dirname "$0")/node/workspace.sh"

export TURBO_TELEMETRY_DISABLED=1 TURBO_NO_UPDATE_NOTIFIER=1 TURBO_TEAM=web TURBO_TOKEN=any
export TURBO_REMOTE_CACHE_SIGNATURE_KEY=0123456789abcdef0123456789abcdef

build_project() {
  enter_workspace "$1"
  echo '{"remoteCache": {"signature": true}, "tasks": {"build": {"outputs": ["dist/**"]}}}' >turbo.json
  TURBO_API=${urls[$1]}/turbo run_logged node_modules/.bin/turbo run build
  check_outputs
}

expect_only_misses() {
  build_project "$1"
  (($(count_executed_tasks "$1") == package_count)) || exit_with_error "$2 had a hit"
}

run_on_hosts build_project 0 1
run_on_hosts build_project 2
expect_no_executed_task 2
TURBO_TEAM=other expect_only_misses 3 "another team"
TURBO_REMOTE_CACHE_SIGNATURE_KEY=fedcba9876543210fedcba9876543210 expect_only_misses 4 "another key"
echo "turborepo: $package_count of $package_count hits, and none for another team or key"
