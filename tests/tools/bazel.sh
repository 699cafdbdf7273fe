#!/usr/bin/env bash
# Bazel's repository cache in the pool, and either its --disk_cache or, with BAZEL_CACHE=http, its
# --remote_cache. Each host has its own workspace and output base.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

# The rules use whichever sources `glob` finds in the extracted archive.
archive_directory=$local_directory/archive
mkdir "$archive_directory"
for ((index = 100; index < 100 + source_count; index++)); do
  seq "$index" 5000 >"$archive_directory/$index.txt"
done
cat >"$archive_directory/BUILD" <<'BUILD'
filegroup(name = "sources", srcs = glob(["*.txt"]), visibility = ["//visibility:public"])
BUILD
tar -czf "$local_directory/sources.tar.gz" -C "$archive_directory" .
tac "$archive_directory"/*.txt >"$local_directory/expected"

bazel_major_version=$(get_bazel_major_version)
download_options=()

write_workspace() {
  cat >MODULE.bazel <<'MODULE'
archive = use_repo_rule("//:rules.bzl", "archive")
archive(name = "archive")
MODULE
  cat >BUILD <<'BUILD'
load(":rules.bzl", "reverse_and_join")
platform(name = "host")
reverse_and_join(name = "output", srcs = ["@archive//:sources"])
BUILD
  cat >rules.bzl <<RULES
def extract_archive(context):
    context.download_and_extract("file://$local_directory/sources.tar.gz",
                                 sha256 = "$(sha256sum <"$local_directory/sources.tar.gz" | cut -c -64)")
    return context.repo_metadata(reproducible = True) if hasattr(context, "repo_metadata") else None

def run_filter(context, program, inputs, name):
    output = context.actions.declare_file(name)
    context.actions.run_shell(inputs = inputs, outputs = [output], arguments = [file.path for file in inputs],
                              command = '{} "\$@" >{}'.format(program, output.path))
    return output

def build_output(context):
    parts = [run_filter(context, "tac", [file], file.basename) for file in context.files.srcs]
    return DefaultInfo(files = depset([run_filter(context, "cat", parts, "output")]))

archive = repository_rule(extract_archive)
reverse_and_join = rule(build_output, attrs = {"srcs": attr.label_list(allow_files = True)})
RULES
}

build_and_compare() {
  local workspace=$local_directory/host$1 options=(--disk_cache="$2/bazel-cache")
  [[ ${BAZEL_CACHE:-} != http ]] ||
    options=(--remote_cache="${urls[$1]}/bazel-http" --remote_retries=0)
  options+=("${download_options[@]}")
  mkdir "$workspace"
  cd "$workspace"
  write_workspace
  run_bazel "$workspace.output" "${options[@]}" --repository_cache="$2/bazel-repositories" //:output \
    &>"$workspace.log" || exit_with_error "$(<"$workspace.log")"
  cmp "$local_directory/expected" bazel-bin/output
  if grep -E 'WARNING.*[Cc]ache' "$workspace.log"; then exit_with_error "cache warning"; fi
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
# By default, Bazel fetches the outputs of a hit only when a later action needs them.
download_options=(--remote_download_all)
build_during_eviction build_and_compare
# From version 9 on, each output base links to an extracted archive in the repository cache.
for extracted in "$local_directory"/host?.output/external/*archive; do
  ((bazel_major_version < 9)) || [[ -L $extracted ]] || exit_with_error "$extracted is not in the pool"
  diff -r --exclude={REPO.bazel,WORKSPACE} "$archive_directory" "$extracted"
done
