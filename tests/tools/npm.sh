#!/usr/bin/env bash
# npm's cache and node_modules in the pool. After `cache verify`, npm appends to renamed index files.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

export npm_config_offline=true npm_config_audit=false npm_config_update_notifier=false
mkdir -p "$local_directory/package/parts"
cd "$local_directory/package"
echo '{"name": "library", "version": "1.0.0"}' >package.json
for index in {1..20}; do echo "module.exports = $index;" >"parts/$index.js"; done
cat >index.js <<'SCRIPT'
module.exports = require("fs").readdirSync(__dirname + "/parts")
  .reduce((sum, name) => sum + require("./parts/" + name), 0);
SCRIPT
archive=$local_directory/library.tgz
tar -czf "$archive" -C "$local_directory" package

install_package() {
  export npm_config_cache=$2/npm
  mkdir "$2/project$1"
  cd "$2/project$1"
  echo '{}' >package.json
  run_logged npm cache add "$archive"
  run_logged npm install "$archive"
  run_logged npm cache verify
  run_logged npm cache add "$archive"
  local project
  for project in "$2"/project*; do
    expect_output 210 node -p "require('$project/node_modules/library')"
  done
}

repeat_with_eviction install_package
