#!/usr/bin/env bash
# cargo's home and an incremental target directory in the pool, with a Git dependency.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

library=$local_directory/library
mkdir -p "$library/src"
printf '[package]\nname = "library"\nversion = "1.0.0"\nedition = "2021"\n' >"$library/Cargo.toml"
for index in {1..20}; do
  echo "pub const VALUE: u32 = $index;" >"$library/src/part$index.rs"
  echo "pub mod part$index;" >>"$library/src/lib.rs"
done
commit_directory "$library"

mkdir -p "$local_directory/program/src"
cd "$local_directory/program"
printf '[package]\nname = "program"\nversion = "1.0.0"\nedition = "2021"\n' >Cargo.toml
printf '[dependencies]\nlibrary = { git = "file://%s" }\n' "$library" >>Cargo.toml

build_program() {
  export CARGO_HOME=$2/cargo CARGO_TARGET_DIR=$2/target CARGO_INCREMENTAL=1 RUSTFLAGS=-Clinker=gcc
  local value
  for value in "${1}1" "${1}2"; do
    echo "fn main() { print!(\"$value {}\", library::part20::VALUE); }" >src/main.rs
    # A failure of the incremental cache is only a warning.
    expect_output "" sh -c 'cargo build --quiet --jobs 2 2>&1 || echo failed'
    expect_output "$value 20" "$(get_next_mount "$1")/target/debug/program"
  done
  run_logged git -C "$CARGO_HOME"/git/db/*/ fsck --strict
  run_logged git -C "$CARGO_HOME"/git/checkouts/*/*/ fsck --strict
}

repeat_with_eviction build_program
