#!/usr/bin/env bash
# make and Ninja build in the pool, and another host continues each build incrementally.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

edit_source() { sed -i 's/table\[0\]/table[1]/' "$1/part3.c"; }

write_c_project "$local_directory/original"
write_c_project "$local_directory/edited"
edit_source "$local_directory/edited"
make -s -j2 -C "$local_directory/original"
make -s -j2 -C "$local_directory/edited"

count_compilations() { "$tool" -j2 -C "$1" "${verbose_option[@]}" | grep -c -- '-c part' || true; }

build_and_rebuild() {
  local directory=$2/$tool$1 other_view
  other_view=$(get_next_mount "$1")/$tool$1
  write_c_project "$directory"
  [[ $(count_compilations "$directory") == "$source_count" ]] || exit_with_error "$tool: incomplete build"
  cmp "$local_directory/original/program" "$other_view/program"
  [[ $(count_compilations "$other_view") == 0 ]] || exit_with_error "$tool: rebuilt an up-to-date tree"
  edit_source "$directory"
  [[ $(count_compilations "$other_view") == 1 ]] || exit_with_error "$tool: expected one recompilation"
  cmp "$local_directory/edited/program" "$directory/program"
  [[ $("$directory/program") == $("$local_directory/edited/program") ]] || exit_with_error "wrong output"
}

start_random_eviction
tool=make verbose_option=()
run_on_all_hosts build_and_rebuild
tool=ninja verbose_option=(-v)
run_on_all_hosts build_and_rebuild
