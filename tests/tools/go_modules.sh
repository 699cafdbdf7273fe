#!/usr/bin/env bash
# Go's module cache in the pool: a Git clone, an archive and its extracted files.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

library=$local_directory/library.git
mkdir "$library"
printf 'module example.invalid/library.git\n\ngo 1.19\n' >"$library/go.mod"
printf 'package library\n\nvar Sum int\n' >"$library/sum.go"
# Go compiles whichever files exist, so a missing one changes only the output.
for index in {1..20}; do
  printf 'package library\n\nfunc init() { Sum += %d }\n' "$index" >"$library/part$index.go"
done
commit_directory "$library"
git config --global "url.file://$local_directory/.insteadOf" https://example.invalid/
git config --global protocol.allow never
git config --global protocol.file.allow always
export CGO_ENABLED=0 GOMAXPROCS=2 GOFLAGS=-mod=mod GOPROXY=direct GOPRIVATE=example.invalid

build_program() {
  mkdir "$local_directory/host$1"
  cd "$local_directory/host$1"
  printf 'module program\n\ngo 1.19\n\nrequire example.invalid/library.git v1.0.0\n' >go.mod
  printf 'package main\n\nimport "example.invalid/library.git"\n\n' >main.go
  echo 'func main() { print(library.Sum) }' >>main.go
  export GOMODCACHE=$2/go-modules
  run_logged go build
  expect_output 210 sh -c './program 2>&1'
  run_logged go mod verify
  run_logged git -C "$GOMODCACHE"/cache/vcs/*/ fsck --strict
}

repeat_with_eviction build_program
