#!/usr/bin/env bash
# The recipe of TOOL, while the memory server is killed or paused, before or during a build. Each
# build must give the result of an uncached one. The script starts its own pool, with a token and
# RECONNECT_TIMEOUT, and prints how much longer each build took.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

cluster=$local_directory/cluster
export TOKEN=0123456789abcdef0123456789abcdef
token_path=$local_directory/token
echo "$TOKEN" >"$token_path"
# Each build runs this program after some of its cache hits.
hook=$local_directory/hook

# Each build_TOOL function writes the file `result`, and uses the listener at $url unless it is empty.
build_c_project() {
  write_c_project .
  printf 'part12.o: hook\nhook:\n\t%s\n' "$hook" >>Makefile
  make -s -j2 LAUNCHER="${url:+$1}"
  mv program result
}

build_ccache() {
  CCACHE_DIR=$PWD/ccache CCACHE_REMOTE_STORAGE="$url/cache/ccache|bearer-token=$TOKEN" \
    CCACHE_REMOTE_ONLY=1 CCACHE_BASEDIR=$PWD build_c_project ccache
}

build_sccache() {
  configure_sccache "$PWD" "$url/cache"
  [[ -z $url ]] || trap 'sccache --stop-server' EXIT
  build_c_project sccache
}

# The last action always misses, and reads the outputs of actions that hit before the outage.
build_bazel() {
  touch MODULE.bazel
  printf 'load(":rules.bzl", "join")\nplatform(name = "host")\njoin(name = "output")\n' >BUILD
  cat >rules.bzl <<RULES
def run_command(context, name, command, inputs = []):
    output = context.actions.declare_file(name)
    context.actions.run_shell(inputs = inputs, outputs = [output], arguments = [file.path for file in inputs],
                              command = "({}) >{}".format(command, output.path))
    return output

def build_output(context):
    parts = [run_command(context, "a%d" % index, "seq %d 5000" % index) for index in range($source_count)]
    hook = run_command(context, "hook", "$hook $PWD", parts[::4])
    parts += [run_command(context, "b%d" % index, "seq %d" % index, [hook]) for index in range($source_count)]
    return DefaultInfo(files = depset([run_command(context, "output", ': $PWD; cat "\$@"', parts)]))

join = rule(build_output)
RULES
  [[ -z $url ]] || cat >.bazelrc <<OPTIONS
build --remote_cache=$url/cache/bazel --remote_retries=0 --remote_download_all
build --remote_header="Authorization=Bearer $TOKEN"
OPTIONS
  run_bazel "$PWD.output" --spawn_strategy=local //:output
  cp bazel-bin/output result
}

build_gradle() {
  mkdir -p src/{main,test}/java
  echo 'class Hello { int answer = 42; }' >src/main/java/Hello.java
  echo 'class HelloTest extends Hello {}' >src/test/java/HelloTest.java
  cat >build.gradle <<BUILD
plugins { id 'java' }
tasks.register('hook', Exec) { dependsOn compileJava; commandLine '$hook' }
compileTestJava.dependsOn hook
BUILD
  run_gradle "$url/cache/gradle/" "--$([[ -n $url ]] || echo no-)build-cache" compileTestJava
  cat build/classes/java/*/*.class >result
}

# The comment makes the package "leaf" miss, and its compilation runs the hook.
build_go() {
  mkdir leaf
  printf 'module hello\n\ngo 1.24\n' >go.mod
  printf 'package leaf // %s\n\nimport "strings"\n\nvar Text = strings.ToUpper("hello")\n' "$PWD" >leaf/leaf.go
  printf 'package main\n\nimport ("fmt"; "hello/leaf")\n\nfunc main() { fmt.Println(leaf.Text) }\n' >main.go
  # shellcheck disable=SC2016 # The wrapper expands its arguments.
  printf '#!/bin/bash\n[[ $* != *leaf.go ]] || %s\nexec "$@"\n' "$hook" >wrapper
  chmod +x wrapper
  GOCACHEPROG=${url:+"$POOLFS_BINARY go-cache $url/cache/go --local-directory $PWD --http-token-file $token_path"} \
    GOCACHE=$PWD/cache CGO_ENABLED=0 GOPROXY=off go build -p=2 -trimpath -toolexec="$PWD/wrapper"
  ./hello >result
}

# run_build NAME URL HOOK_COMMAND: sets elapsed_milliseconds.
run_build() {
  local url=$2 directory=$local_directory/$1 start_time
  mkdir "$directory"
  printf '#!/bin/sh\n%s && : >%s/hook-ran\n' "$3" "$directory" >"$hook"
  chmod +x "$hook"
  start_time=$(date +%s%3N)
  (cd "$directory" && "build_$TOOL") &>"$directory.log" &
  wait $! || exit_with_error "$TOOL failed in the case $1: $(tail -20 "$directory.log")"
  elapsed_milliseconds=$(($(date +%s%3N) - start_time))
  [[ -e $directory/hook-ran ]] || exit_with_error "$TOOL did not run the hook in the case $1"
  cmp "$local_directory/fill/result" "$directory/result"
}

trap '"$POOLFS_BINARY" cluster down "$cluster"' EXIT
run_logged "$POOLFS_BINARY" cluster up "$cluster" --hosts 1 --transport tcp --size 128M \
  --mount-option=--http-listen=127.0.0.1:0 --mount-option=--http-token-file="$token_path" \
  --mount-option=--reconnect-timeout="$RECONNECT_TIMEOUT"
"$POOLFS_BINARY" cache create "$cluster/host0/cache"
listener_url=$(sed -n 's/.*serving cache trees on //p' "$cluster/host0.log")

[[ $TOOL != bazel ]] || bazel_major_version=$(get_bazel_major_version)
# The first build also pays for the tool's first start.
run_build fill "$listener_url" true
[[ -n $(find "$cluster/host0/cache" -type f ! -name '.*') ]] || exit_with_error "$TOOL stored nothing"
run_build uncached "" true
reference_milliseconds=$elapsed_milliseconds

for signal in KILL STOP; do
  for phase in before during; do
    hook_command="kill -$signal $(<"$cluster/server.pid")"
    if [[ $phase == before ]]; then $hook_command && hook_command=true; fi
    run_build "$signal-$phase" "$listener_url" "$hook_command"
    echo "$TOOL, SIG$signal $phase the build: $((elapsed_milliseconds - reference_milliseconds)) ms" \
      "more than the uncached $reference_milliseconds ms"
    "$POOLFS_BINARY" cluster restart "$cluster" --server
    until ls "$cluster/host0/cache" &>/dev/null; do sleep 0.1; done
  done
done
