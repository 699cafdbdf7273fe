#!/usr/bin/env bash
# Bazel's --disk_cache in the pool, or with HTTP_URLS its --remote_cache. Each host has its own
# workspace and output base.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

# Bazel would download rules_cc and rules_java, and Debian's rules_cc needs a newer Bazel. This
# repository forwards to the built-in rules in their place.
rules=$local_directory/rules
mkdir -p "$rules"/{cc,java}
touch "$rules"/{WORKSPACE,cc/BUILD,java/BUILD}
for rule in cc_{binary,library,test,toolchain,toolchain_suite} java_{binary,import,runtime,toolchain}; do
  echo "def $rule(**attributes): native.$rule(**attributes)" >>"$rules/${rule%%_*}/defs.bzl"
done

# build_workspace NAME [OPTION...]
build_workspace() {
  local workspace=$local_directory/$1
  write_c_project "$workspace"
  cd "$workspace"
  echo "local_repository(name = 'rules_cc', path = '$rules')" >WORKSPACE
  echo "local_repository(name = 'rules_java', path = '$rules')" >>WORKSPACE
  echo 'cc_binary(name = "program", srcs = glob(["*.c", "*.h"]))' >BUILD
  bazel --batch --output_user_root="$local_directory/bazel-root" build --jobs=2 -c opt "${@:2}" \
    --experimental_repository_disable_download //:program &>"$workspace.log" || exit_with_error "$(<"$workspace.log")"
}

(build_workspace reference)

build_and_compare() {
  local option=--disk_cache=$2/bazel-cache
  ((${#urls[@]} == 0)) || option=--remote_cache=${urls[$1]}/bazel-http
  build_workspace "host$1" "$option"
  cmp "$local_directory/reference/bazel-bin/program" bazel-bin/program
  if grep -E 'WARNING.*[Cc]ache' "$local_directory/host$1.log"; then
    exit_with_error "cache warning"
  fi
}

# Internal actions, such as writing a manifest, are never cached.
check_hits() {
  local summary action_count=$((source_count + 1))
  summary=$(grep -E '^INFO: [0-9]+ processes' "$local_directory/host$1.log")
  [[ $summary =~ :\ $action_count\ (disk|remote)\ cache\ hit,\ [0-9]+\ internal\.$ ]] ||
    exit_with_error "expected $action_count hits and no execution: $summary"
  echo "bazel: $action_count of $action_count hits"
}

fill_cache_then_expect_hits build_and_compare check_hits
