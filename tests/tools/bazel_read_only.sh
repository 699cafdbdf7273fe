#!/usr/bin/env bash
# One host fills a --disk_cache, and the others read it through read-only listeners.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

bazel_major_version=$(get_bazel_major_version)
mkdir "$local_directory/workspace"
cd "$local_directory/workspace"
touch MODULE.bazel
cat >BUILD <<'BUILD'
load(":rules.bzl", "tree")
platform(name = "host")
[tree(name = name) for name in ["first", "second", "third"]]
BUILD
cat >rules.bzl <<'RULES'
def build_tree(context):
    output = context.actions.declare_directory(context.label.name)
    context.actions.run_shell(outputs = [output], arguments = [output.path, context.label.name],
                              command = 'mkdir -p "$1/nested" && echo "$2" >"$1/nested/file"')
    return DefaultInfo(files = depset([output]))

tree = rule(build_tree)
RULES

# expect_summary PATTERN OPTION...: builds with a new output base.
expect_summary() {
  local log name
  log=$(run_bazel "$(mktemp -d -p "$local_directory")" "${@:2}" //:all 2>&1) || exit_with_error "$log"
  [[ $log == *processes:\ $1* && $log != *WARNING:\ Remote* ]] || exit_with_error "expected $1: $log"
  for name in first second third; do expect_output "$name" cat "bazel-bin/$name/nested/file"; done
}

cache=${mounts[0]}/bazel
expect_summary '*3 [lp]' --disk_cache="$cache"
options=(--remote_cache="${urls[1]}/bazel" --noremote_upload_local_results)
expect_summary '3 remote cache hit' "${options[@]}"

# Without the listener's check, Bazel would take this action as a hit and then miss its output.
rm "$cache"/cas/??/"$(echo second | sha256sum | cut -c -64)"
expect_summary '2 remote cache hit' "${options[@]}" --remote_download_minimal --remote_download_regex='.*(first|third).*'
