#!/usr/bin/env bash
# Gradle's remote build cache, on each host's HTTP listener.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

build_project() {
  mkdir -p "$local_directory/host$1/src/main/java"
  cd "$local_directory/host$1"
  echo 'class Hello { int answer = 42; }' >src/main/java/Hello.java
  echo "plugins { id 'java' }" >build.gradle
  run_gradle "${urls[$1]}/gradle/" --build-cache compileJava &>log || exit_with_error "$(<log)"
  if grep -i 'remote build cache' log; then exit_with_error "cache warning"; fi
}

check_hits() {
  cd "$local_directory"
  grep -q ':compileJava FROM-CACHE' "host$1/log" || exit_with_error "no hit: $(<"host$1/log")"
  diff -r {host0,"host$1"}/build/classes
  echo "gradle: 1 of 1 hits"
}

fill_cache_then_expect_hits build_project check_hits
build_during_eviction build_project
