#!/usr/bin/env bash
# Bazel over gRPC with TLS, tokens, compression and minimal downloads, through two gateways of a
# replicated pool that the script starts. Each build must give the outputs of an uncached one.
# shellcheck source=common.sh
source "$(dirname "$0")/common.sh"

cd "$local_directory"
cluster=$PWD/cluster
# Each build runs this program between its two groups of actions.
hook=$PWD/hook
action_count=$((2 * source_count + 3))
gateway_ports=(0 0)
bazel_major_version=$(get_bazel_major_version)

# start_gateway INDEX: the port stays the same after a restart.
start_gateway() {
  local log=$local_directory/gateway$1.log
  : >"$log"
  "$POOLFS_BINARY" gateway "$pool" --grpc-listen "127.0.0.1:${gateway_ports[$1]}" \
    --tls-cert "$local_directory/cert.pem" --tls-key "$local_directory/key.pem" \
    --access-log "$local_directory/access$1.log" &>"$log" &
  disown
  echo $! >"$local_directory/gateway$1.pid"
  until grep -q 'joined' "$log"; do
    kill -0 $! || exit_with_error "$(<"$log")"
    sleep 0.05
  done
  gateway_ports[$1]=$(sed -n 's/.*Remote Execution API on .*://p' "$log")
}

# With a HOOK_COMMAND, two actions miss, and the last one needs the outputs of all hits.
write_workspace() {
  touch MODULE.bazel
  printf 'load(":rules.bzl", "join")\nplatform(name = "host")\njoin(name = "output")\n' >BUILD
  cat >rules.bzl <<RULES
def run_command(context, output, command, inputs = []):
    context.actions.run_shell(inputs = inputs, outputs = [output], arguments = [file.path for file in inputs],
                              command = "output={}; {}".format(output.path, command))
    return output

def write_file(context, name, command, inputs = []):
    return run_command(context, context.actions.declare_file(name), "(%s) >\$output" % command, inputs)

def build_output(context):
    parts = [write_file(context, "a%d" % index, "seq %d" % (index * index * 1000)) for index in range($source_count)]
    tree = run_command(context, context.actions.declare_directory("tree"),
                       "mkdir -p \$output/sub; seq 9 >\$output/sub/x; : >\$output/empty; echo warning >&2")
    hook = write_file(context, "hook", "$hook ${1:+$PWD}", parts[::8])
    parts += [write_file(context, "b%d" % index, "seq %d" % index, [hook]) for index in range($source_count)]
    command = ': ${1:+$PWD}; for path; do find -L \$path -type f | sort | xargs cat; done'
    return DefaultInfo(files = depset([write_file(context, "output", command, parts + [tree])]))

join = rule(build_output)
RULES
}

# run_build NAME GATEWAY_INDEX TOKEN [HOOK_COMMAND]
run_build() {
  local directory=$local_directory/$1
  mkdir "$directory"
  [[ -z $2 ]] || cat >"$directory/.bazelrc" <<OPTIONS
build --remote_cache=grpcs://127.0.0.1:${gateway_ports[$2]} --remote_instance_name=cache/bazel
build --tls_certificate=$local_directory/cert.pem --remote_header="Authorization=Bearer $3"
build --remote_cache_compression --remote_download_minimal --remote_download_regex=.*/output
build --experimental_remote_cache_eviction_retries=5
OPTIONS
  printf '#!/bin/sh\n%s\n' "${4:-}" >"$hook"
  chmod +x "$hook"
  (
    cd "$directory"
    write_workspace "${4:-}"
    run_bazel "$directory.output" --spawn_strategy=local //:output
  ) &>"$directory.log" || exit_with_error "the build $1 failed: $(tail -20 "$directory.log")"
  cmp "$local_directory/uncached/bazel-bin/output" "$directory/bazel-bin/output"
  echo "$1: $(sed -nE 's/^INFO: ([0-9]+ process)/\1/p' "$directory.log" | tail -1)"
}

# expect_hits NAME COUNT
expect_hits() {
  grep -qE "^INFO: [0-9]+ processes: $2 remote cache hit" "$1.log" ||
    exit_with_error "the build $1 has not had $2 hits: $(tail -20 "$1.log")"
}

clean_up() {
  local path
  for path in "$local_directory"/gateway?.pid; do kill -KILL "$(<"$path")" || true; done 2>/dev/null
  "$POOLFS_BINARY" cluster down "$cluster" >/dev/null
}

trap clean_up EXIT
run_logged "$POOLFS_BINARY" cluster up "$cluster" --hosts 1 --transport tcp --servers 2 --replicas 2 \
  --size 256M --lease 3s
pool=$(jq -r .url "$cluster/cluster.json")
"$POOLFS_BINARY" cache create "$cluster/host0/cache"
run_logged openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=test -out cert.pem -keyout key.pem \
  -addext subjectAltName=IP:127.0.0.1
write_token=$("$POOLFS_BINARY" token create "$pool" writer --tree cache --access write)
read_token=$("$POOLFS_BINARY" token create "$pool" reader --tree cache --access read)
start_gateway 0
start_gateway 1

run_build uncached "" ""
run_build cold 0 "$write_token"
if grep -E 'WARNING.*([Cc]ache|[Rr]emote)' cold.log; then exit_with_error "the cold build has a warning"; fi
run_build warm 1 "$read_token"
expect_hits warm "$action_count"
[[ ! -e warm/bazel-bin/a1 ]] || exit_with_error "the warm build has downloaded an intermediate output"

# Bazel has had hits whose outputs it has not downloaded yet. It restarts the build once.
remove_blobs="$POOLFS_BINARY prune $cluster/host0/cache --max-age 0 >/dev/null"
run_build evicted 1 "$write_token" "[ -e $PWD/pruned ] || { : >$PWD/pruned; $remove_blobs; }"

# Bazel's retries wait for the killed gateway's successor. The port is in use until that has exited.
(
  until [[ -e killed ]] && ! kill -0 "$(<gateway1.pid)" 2>/dev/null; do sleep 0.05; done
  start_gateway 1
) &
run_build gateway-killed 1 "$write_token" \
  "[ -e $PWD/killed ] || { kill -KILL $(<gateway1.pid); : >$PWD/killed; }"
wait $!

run_build server-killed 0 "$write_token" "kill -KILL $(<"$cluster/server.pid")"
expect_hits server-killed $((action_count - 2))
