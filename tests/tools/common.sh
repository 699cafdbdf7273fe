# shellcheck shell=bash
# Sourced by each tool's script, whose arguments are: LOCAL_DIRECTORY MOUNT MOUNT MOUNT...
# LOCAL_DIRECTORY is empty and outside the pool, and holds the reference results.
# If the mounts are cache trees, the variable HTTP_URLS has the URL of each.
set -euo pipefail

local_directory=$1
mounts=("${@:2}")
# shellcheck disable=SC2034 # The scripts use it.
read -ra urls <<<"${HTTP_URLS:-}"
# The user's configuration must not affect the tools.
export HOME=$local_directory/home
unset "${!CCACHE_@}" "${!GIT_@}" "${!SCCACHE_@}" "${!XDG_@}" {http,all}_proxy {HTTP,ALL}_PROXY
mkdir "$HOME"

exit_with_error() {
  echo "$0: $*" >&2
  exit 1
}

# run_on_hosts FUNCTION INDEX...: runs `FUNCTION INDEX MOUNT` for those hosts at once.
run_on_hosts() {
  local index pid pids=() failure_count=0
  for index in "${@:2}"; do
    "$1" "$index" "${mounts[index]}" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid" || ((++failure_count)); done
  ((failure_count == 0)) || exit_with_error "$1 failed on $failure_count hosts"
}

run_on_all_hosts() { run_on_hosts "$1" "${!mounts[@]}"; }

# Prints the mount of the host after INDEX, through which to check what host INDEX wrote.
get_next_mount() { echo "${mounts[($1 + 1) % ${#mounts[@]}]}"; }

# fill_cache_then_expect_hits BUILD_FUNCTION CHECK_FUNCTION: all hosts but the last race to fill a
# cache. Then the last one builds, and CHECK_FUNCTION verifies that it had only hits.
fill_cache_then_expect_hits() {
  local indices=("${!mounts[@]}")
  run_on_hosts "$1" "${indices[@]:0:${#indices[@]}-1}"
  run_on_hosts "$1" "${indices[-1]}"
  run_on_hosts "$2" "${indices[-1]}"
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
