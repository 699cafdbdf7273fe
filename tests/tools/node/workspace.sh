# shellcheck shell=bash
# An npm workspace for Nx and Turborepo. NODE_MODULES has the packages of package.json.

package_count=3
export npm_config_offline=true npm_config_audit=false npm_config_update_notifier=false

# enter_workspace INDEX: creates that host's checkout. Each task that runs appends to ../../tasks.log.
enter_workspace() {
  local index directory=${local_directory:?}/host$1
  mkdir "$directory"
  cd "$directory" || exit
  echo '{"name": "root", "packageManager": "npm@10.0.0", "workspaces": ["packages/*"]}' >package.json
  printf '%s\n' node_modules dist .nx .turbo tasks.log >.gitignore
  for ((index = 0; index < package_count; index++)); do
    mkdir -p "packages/$index"
    cat >"packages/$index/package.json" <<PACKAGE
{"name": "package$index", "version": "1.0.0",
 "scripts": {"build": "echo $index >>../../tasks.log && mkdir dist && seq $index 100000 >dist/output"}}
PACKAGE
  done
  run_logged npm install
  ln -s "${NODE_MODULES:?}"/{.bin,nx,turbo} node_modules
  : >tasks.log
  commit_directory .
}

check_outputs() {
  local index
  for ((index = 0; index < package_count; index++)); do
    seq "$index" 100000 | cmp - "packages/$index/dist/output"
  done
}

count_executed_tasks() { wc -l <"$local_directory/host$1/tasks.log"; }

expect_no_executed_task() {
  (($(count_executed_tasks "$1") == 0)) || exit_with_error "host $1 has executed a task"
}
