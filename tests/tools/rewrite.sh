#!/usr/bin/env bash
# CMake with Ninja, cp, strip and ln write to files that have been renamed.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

project=$local_directory/project
mkdir "$project"
cat >"$project/CMakeLists.txt" <<'CMAKE'
cmake_minimum_required(VERSION 3.20)
project(program C)
add_executable(program main.c)
target_compile_definitions(program PRIVATE VALUE=${VALUE})
CMAKE
printf '#include <stdio.h>\nint main(void) { printf("%%d", VALUE); }\n' >"$project/main.c"

# CMake records the path of the build directory, so only the checks run on other hosts.
rebuild_program() {
  local build=${mounts[0]}/build other_view
  other_view=$(get_next_mount "$1")/build
  run_logged cmake -G Ninja -S "$project" -B "$build" -DCMAKE_BUILD_TYPE=Debug -DVALUE="$1"
  run_logged ninja -C "$build"
  cd "$2/build"
  expect_output "$1" ./program

  echo old >staged
  mv staged installed
  expect_output old cat "$other_view/installed"
  cp program installed
  cmp program "$other_view/installed"
  ln -f installed linked
  strip installed
  strip -o "$local_directory/stripped" program
  cmp "$local_directory/stripped" "$other_view/linked"
}

repeat_with_eviction rebuild_program
