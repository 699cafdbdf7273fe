#!/usr/bin/env bash
# Nx's self-hosted remote cache, on each host's HTTP listener.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=node/workspace.sh
source "$(dirname "$0")/node/workspace.sh"

export NX_DAEMON=false NX_NO_CLOUD=true NX_TUI=false NX_ISOLATE_PLUGINS=false CI=true

build_project() {
  enter_workspace "$1"
  echo '{"analytics": false, "targetDefaults": {"build": {"cache": true, "outputs": ["{projectRoot}/dist"]}}}' >nx.json
  NX_SELF_HOSTED_REMOTE_CACHE_SERVER=${urls[$1]}/nx run_logged node_modules/.bin/nx run-many -t build
  check_outputs
}

fill_cache_then_expect_hits build_project expect_no_executed_task
echo "nx: $package_count of $package_count hits"
