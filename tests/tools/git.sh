#!/usr/bin/env bash
# Every host clones one repository in the pool and pushes to one branch, with gc in between.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

readonly commits_per_host=5
git config --global user.name test
git config --global user.email test@localhost
git config --global init.defaultBranch main
start_random_eviction

# commit_file REPOSITORY HOST_INDEX COMMIT_INDEX
commit_file() {
  seq "$2" $(($3 + 1)) 20000 >"$1/host$2-$3.txt"
  git -C "$1" add .
  git -C "$1" commit -qm "Add file $3 of host $2"
}

reference=$local_directory/reference
write_c_project "$reference"
git init -q "$reference"
git -C "$reference" add .
git -C "$reference" commit -qm "Add the project"
git clone -q --bare "$reference" "${mounts[0]}/origin.git"

clone_repository() { git clone -q "$2/origin.git" "$2/clone$1"; }

push_commits() {
  local clone=$2/clone$1 commit_index rejection_count=0
  for ((commit_index = 0; commit_index < commits_per_host; commit_index++)); do
    commit_file "$clone" "$1" "$commit_index"
    until git -C "$clone" push -q 2>"$local_directory/push$1.log"; do
      # Each rejection is caused by a push of another host, or by the lock of one.
      ((++rejection_count < 200)) || exit_with_error "push: $(<"$local_directory/push$1.log")"
      git -C "$clone" pull -q --rebase
    done
  done
  git -C "$clone" gc -q
}

check_repositories() {
  git -C "$2/origin.git" fsck --strict --no-dangling
  git -C "$2/clone$1" pull -q --rebase
  git -C "$(get_next_mount "$1")/clone$1" fsck --strict --no-dangling
  diff -r --exclude=.git "$reference" "$2/clone$1"
}

run_on_all_hosts clone_repository
run_on_all_hosts push_commits
git -C "${mounts[1]}/origin.git" gc -q --prune=now

for index in "${!mounts[@]}"; do
  for ((commit_index = 0; commit_index < commits_per_host; commit_index++)); do
    commit_file "$reference" "$index" "$commit_index"
  done
done
[[ $(git -C "${mounts[0]}/origin.git" rev-list --count main) == \
  $(git -C "$reference" rev-list --count main) ]] || exit_with_error "a pushed commit is missing"
run_on_all_hosts check_repositories
