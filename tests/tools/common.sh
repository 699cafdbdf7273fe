# shellcheck shell=bash
# Sourced by each tool's script, whose arguments are: LOCAL_DIRECTORY MOUNT MOUNT MOUNT...
# LOCAL_DIRECTORY is empty and outside the pool, and holds the reference results.
# If the mounts are cache trees, the variable HTTP_URLS has the URL of each, and POOLFS_BINARY the
# program that evicts from them.
set -euo pipefail

local_directory=$1
mounts=("${@:2}")
# Host indices wrap around once, so that a further build has its own local state.
read -ra urls <<<"${HTTP_URLS:-}"
urls+=("${urls[@]}")
# The user's configuration must not affect the tools.
export HOME=$local_directory/home
unset "${!CARGO_@}" "${!CCACHE_@}" "${!GIT_@}" "${!SCCACHE_@}" "${!UV_@}" "${!XDG_@}" \
  "${!npm_config_@}" "${!NPM_CONFIG_@}" {http,all}_proxy {HTTP,ALL}_PROXY
mkdir "$HOME"

exit_with_error() {
  echo "$0: $*" >&2
  exit 1
}

# run_on_hosts FUNCTION INDEX...: runs `FUNCTION INDEX MOUNT` for those hosts at once.
run_on_hosts() {
  local index pid pids=() failure_count=0
  for index in "${@:2}"; do
    "$1" "$index" "${mounts[index % ${#mounts[@]}]}" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid" || ((++failure_count)); done
  ((failure_count == 0)) || exit_with_error "$1 failed on $failure_count hosts"
}

run_on_all_hosts() { run_on_hosts "$1" "${!mounts[@]}"; }

# Prints the mount of the host after INDEX, through which to check what host INDEX wrote.
get_next_mount() { echo "${mounts[($1 + 1) % ${#mounts[@]}]}"; }

is_in_cache_tree() { ((${#urls[@]} > 0)); }

# Prints the bytes that the files with the paths on stdin take.
sum_file_space() {
  tr '\n' '\0' | du --files0-from=- --total --block-size=1 | tail -1 | cut -f1
}

# evict_random_part DIVISOR: evicts about 1 / DIVISOR of what `prune` is willing to evict, after
# using all files in a random order.
evict_random_part() {
  is_in_cache_tree || return 0
  local tree=${mounts[0]} total_size entry_size
  find "$tree" -type f -print0 | shuf -z | xargs -0 touch -a -c
  total_size=$(find "$tree" -type f,l | sum_file_space)
  entry_size=$("$POOLFS_BINARY" prune "$tree" --max-age 0 --dry-run | sed -n '\,^/,p' | sum_file_space)
  "$POOLFS_BINARY" prune "$tree" --max-size "$((total_size - entry_size / $1))B"
}

# Until the script exits, evicts whatever has been unused for a random time below a second.
start_random_eviction() {
  is_in_cache_tree || return 0
  while [[ -d $HOME && ! -e $HOME/stop-eviction ]]; do
    "$POOLFS_BINARY" prune "${mounts[-1]}" --jobs 1 --max-age "$((RANDOM % 1000))ms" >/dev/null
    sleep 0.3
  done &
  # shellcheck disable=SC2064 # $! must be expanded now.
  trap "touch \"\$HOME/stop-eviction\"; wait $!" EXIT
}

# run_logged COMMAND...: prints the command's output only if it fails.
run_logged() {
  local output
  output=$("$@" 2>&1) || exit_with_error "$*: $output"
}

# expect_output EXPECTED_OUTPUT COMMAND...
expect_output() {
  local output
  output=$("${@:2}")
  [[ $output == "$1" ]] || exit_with_error "${*:2} printed '$output', expected '$1'"
}

# Makes DIRECTORY a Git repository with one commit, which has the tag v1.0.0.
commit_directory() {
  git -C "$1" init -q --initial-branch=main
  git -C "$1" add .
  git -C "$1" -c user.name=test -c user.email=test@localhost commit -qm "Add the library"
  git -C "$1" tag v1.0.0
}

# repeat_with_eviction FUNCTION: runs it on one host after the other, and evicts during and after each.
repeat_with_eviction() {
  local index
  start_random_eviction
  for index in "${!mounts[@]}"; do
    run_on_hosts "$1" "$index"
    # A tool's daemon may still extend its log, and then the size target is not met.
    evict_random_part 2 >/dev/null || (($? == 1))
  done
}

# fill_cache_then_expect_hits BUILD_FUNCTION CHECK_FUNCTION: all hosts but the last race to fill a
# cache. Then the last one builds, and CHECK_FUNCTION verifies that it had only hits. In a cache
# tree, a further build follows a random eviction.
fill_cache_then_expect_hits() {
  local indices=("${!mounts[@]}")
  run_on_hosts "$1" "${indices[@]:0:${#indices[@]}-1}"
  run_on_hosts "$1" "${indices[-1]}"
  run_on_hosts "$2" "${indices[-1]}"
  is_in_cache_tree || return 0
  local summary
  summary=$(evict_random_part 2)
  [[ $summary == "removed "[1-9]* ]] || exit_with_error "prune found no cache entry: $summary"
  run_on_hosts "$1" "${#mounts[@]}"
}

# build_during_eviction BUILD_FUNCTION: follows fill_cache_then_expect_hits. Two hosts build while
# random entries are evicted, however recently they were used.
build_during_eviction() {
  is_in_cache_tree || return 0
  local pid
  run_on_hosts "$1" "$((${#mounts[@]} + 1))" "$((${#mounts[@]} + 2))" &
  pid=$!
  while kill -0 "$pid" 2>/dev/null; do
    # It fails if a build removes a file that it has listed, or exceeds its size target.
    evict_random_part 16 2>/dev/null || true
    sleep "0.$((RANDOM % 10))"
  done >"$HOME/eviction.log"
  wait "$pid"
  awk '/^removed / { count += $2 } END { print count + 0, "entries evicted during two builds" }' \
    "$HOME/eviction.log"
}

source_count=25

# Writes a C program of source_count files, with a Makefile and a build.ninja.
write_c_project() {
  local directory=$1 index objects=()
  mkdir -p "$directory"
  (
    cd "$directory"
    echo '#include <stdio.h>' >parts.h
    printf '#include "parts.h"\nint main(void) {\n  long sum = 0;\n' >part0.c
    for ((index = 1; index < source_count; index++)); do
      echo "long compute_part$index(long);" >>parts.h
      echo "  sum += compute_part$index(sum);" >>part0.c
      printf '#include "parts.h"\nstatic long table[%d] = {%d};\n' $((index * 1000)) "$index" \
        >"part$index.c"
      echo "long compute_part$index(long x) { return table[0] + ++table[x % 999]; }" >>"part$index.c"
    done
    printf '  printf("%%ld\\n", sum);\n}\n' >>part0.c

    cat >build.ninja <<'NINJA'
rule compile
  command = gcc -O1 -MD -MF $out.d -c $in -o $out
  deps = gcc
  depfile = $out.d
rule link
  command = gcc $in -o $out
NINJA
    for ((index = 0; index < source_count; index++)); do
      objects+=("part$index.o")
      echo "build part$index.o: compile part$index.c" >>build.ninja
    done
    echo "build program: link ${objects[*]}" >>build.ninja

    printf 'program: %s\n\tgcc $^ -o $@\n' "${objects[*]}" >Makefile
    # shellcheck disable=SC2016 # make expands the variable.
    printf '%%.o: %%.c parts.h\n\t$(LAUNCHER) gcc -O1 -c $< -o $@\n' >>Makefile
    # ccache does not cache a source that is as new as the compilation.
    touch -d '1 hour ago' -- *
  )
}

get_bazel_major_version() {
  (cd / && bazel --batch version 2>/dev/null) | sed -nE 's/^Build label: ([0-9]+).*/\1/p'
}

# run_bazel OUTPUT_BASE ARGUMENT...: builds the workspace in the working directory, which defines the
# platform //:host. Stubs replace the built-in modules, whose dependencies Bazel would download.
run_bazel() {
  local name modules=$1.modules options=() names=(bazel_tools)
  ((${bazel_major_version:?} >= 9)) || names+=(local_config_platform)
  for name in "${names[@]}"; do
    mkdir -p "$modules/$name"
    echo "module(name = '$name')" >"$modules/$name/MODULE.bazel"
    options+=(--override_repository="$name=$modules/$name")
  done
  bazel --batch --output_base="$1" --host_jvm_args=-XX:{TieredStopAtLevel=1,ActiveProcessorCount=2} \
    build --registry="file://$modules" --incompatible_autoload_externally= --noenable_workspace \
    --host_platform=//:host --platforms=//:host --jobs=2 "${options[@]}" "${@:2}"
}

# run_gradle URL ARGUMENT...: builds the project in the working directory, with its cache at URL.
# Its file watcher parses the mount table, and can crash on the mounts of concurrent tests.
run_gradle() {
  local credentials="credentials { username = 'any'; password = System.getenv('TOKEN') }"
  cat >settings.gradle <<SETTINGS
rootProject.name = 'hello'
buildCache {
  local { enabled = false }
  remote(HttpBuildCache) {
    url = '$1'; push = true
    ${TOKEN:+$credentials}
  }
}
SETTINGS
  GRADLE_USER_HOME=$PWD.home gradle --no-daemon --no-watch-fs "${@:2}"
}

# configure_sccache PATH_PREFIX URL: URL names the cache tree /cache.
configure_sccache() {
  export SCCACHE_CONF=$1.config SCCACHE_SERVER_UDS=$1.socket
  cat >"$SCCACHE_CONF" <<CONFIG
server_startup_timeout_ms = 30000
[cache.webdav]
endpoint = "${2%/cache}/.miss-on-outage/cache"
key_prefix = "sccache"
CONFIG
  [[ ! -v TOKEN ]] || echo "token = \"$TOKEN\"" >>"$SCCACHE_CONF"
}
