#!/usr/bin/env bash
# Go's build cache in the pool: as GOCACHE or, with GO_CACHE=http, through `poolfs go-cache`.
# -trimpath makes Go compile the standard library into it too.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

export CGO_ENABLED=0 GOPROXY=off GOFLAGS=-p=2 GOMAXPROCS=2

# build_program DIRECTORY CACHE_DIRECTORY LOG
build_program() {
  mkdir -p "$1"
  printf 'module hello\n\ngo 1.19\n' >"$1/go.mod"
  printf 'package main\n\nimport "fmt"\n\nfunc main() { fmt.Println("hello") }\n' >"$1/main.go"
  (cd "$1" && GOCACHE=$2 go build -x -trimpath -o program 2>"$3") || exit_with_error "$(tail "$3")"
}

count_compilations() { grep -cE '/(compile|asm) ' "$1" || true; }

build_program "$local_directory/hello" "$local_directory/cache" "$local_directory/local.log"
action_count=$(count_compilations "$local_directory/local.log")
((action_count > 0)) || exit_with_error "the reference build compiled nothing"

build_and_compare() {
  local cache=$2/go-cache
  if [[ ${GO_CACHE:-} == http ]]; then
    cache=$local_directory/cache$1
    export GOCACHEPROG="$POOLFS_BINARY go-cache ${urls[$1]}/go --local-directory $cache"
  fi
  build_program "$2/hello$1" "$cache" "$local_directory/host$1.log"
  cmp "$local_directory/hello/program" "$(get_next_mount "$1")/hello$1/program"
}

check_hits() {
  local miss_count
  miss_count=$(count_compilations "$local_directory/host$1.log")
  ((miss_count == 0)) || exit_with_error "$miss_count of $action_count actions missed the cache"
  echo "go: $action_count of $action_count hits"
}

fill_cache_then_expect_hits build_and_compare check_hits
# Go opens a hit of GOCACHE again later, and fails if it is gone.
[[ ${GO_CACHE:-} != http ]] || build_during_eviction build_and_compare
