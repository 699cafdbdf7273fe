"""A build with the gRPC recipe of docs/guide/grpc.md must survive an outage of the pool, and take
at most about one --reconnect-timeout longer (GO2).

The servers are killed after the first actions have hit. The other actions miss, and the last one
reads the outputs of the hits. The control has no outage. Needs Bazel 7 or 9: BAZEL_PREFIX names
its conda environment, as tests/tools/run-conda installs it.
"""
import os
import re
import subprocess
import time

from harness.gateway_farm import GRPC_PORT, run_test
from harness.files import read_file, write_file
from harness.verdict import SetupError

RECONNECT_TIMEOUT = 3
MAX_DELAY = 5 * RECONNECT_TIMEOUT
RULES = """
def run_command(context, name, command, inputs = []):
    output = context.actions.declare_file(name)
    context.actions.run_shell(inputs = inputs, outputs = [output],
                              arguments = [file.path for file in inputs],
                              command = "({}) >{}".format(command, output.path))
    return output

def build_output(context):
    hits = [run_command(context, "hit%d" % index, "seq %d 500" % index) for index in range(4)]
    hook = run_command(context, "hook", ": BUILD_NAME; HOOK_COMMAND", hits[:1])
    misses = [run_command(context, "miss%d" % index, ": BUILD_NAME; seq %d" % index, [hook])
              for index in range(16)]
    output = run_command(context, "output", ': BUILD_NAME; cat "$@"', hits + misses)
    return DefaultInfo(files = depset([output]))

join = rule(build_output)
"""
RECIPE = [
    f"--remote_cache=grpc://127.0.0.1:{GRPC_PORT}",
    "--remote_instance_name=cache/bazel",
    "--remote_cache_compression",
    "--remote_download_minimal",
    "--experimental_remote_cache_eviction_retries=5",
]


def run_build(farm, name, hook_command):
    """Returns the duration, and the output file or the first error."""
    prefix = os.environ.get("BAZEL_PREFIX", "")
    if not os.path.exists(f"{prefix}/bin/bazel"):
        raise SetupError("set BAZEL_PREFIX to a conda environment with Bazel")
    directory = farm.get_path(name)
    os.mkdir(directory)
    rules = RULES.replace("BUILD_NAME", name).replace("HOOK_COMMAND", hook_command)
    write_file(f"{directory}/rules.bzl", rules.encode())
    write_file(f"{directory}/MODULE.bazel", b"")
    targets = b'load(":rules.bzl", "join")\nplatform(name = "host")\njoin(name = "output")\n'
    write_file(f"{directory}/BUILD", targets)
    options = [f"--registry=file://{directory}.modules", "--incompatible_autoload_externally="]
    is_bazel_7 = any(n.startswith("bazel-7") for n in os.listdir(f"{prefix}/conda-meta"))
    for module in ["bazel_tools"] + ["local_config_platform"] * is_bazel_7:
        path = f"{directory}.modules/{module}"
        os.makedirs(path)
        write_file(f"{path}/MODULE.bazel", f"module(name = '{module}')".encode())
        options.append(f"--override_repository={module}={path}")
    options += ["--noenable_workspace", "--host_platform=//:host", "--platforms=//:host"]
    options += ["--jobs=4", "--spawn_strategy=local", "--remote_download_regex=.*/output"]
    command = ["bazel", "--batch", f"--output_base={directory}.output", "build", *options, *RECIPE]
    environment = {"PATH": f"{prefix}/bin:/usr/bin:/bin", "JAVA_HOME": f"{prefix}/lib/jvm"}
    start_time = time.monotonic()
    with farm.enter_namespace("gateway"):
        result = subprocess.run(
            [*command, "//:output"],
            cwd=directory,
            env={**environment, "HOME": farm.directory, "USER": "root"},
            capture_output=True,
            text=True,
        )
    duration = time.monotonic() - start_time
    errors = re.findall(r"^ERROR: .*", result.stderr, re.M)
    print(f"{name}: exit status {result.returncode} after {duration:.0f} s", *errors[:2], sep="\n")
    return duration, read_file(f"{directory}/bazel-bin/output") if result.returncode == 0 else None


def test(farm, is_control):
    farm.server_options = ("--partitions=3",)
    farm.start_machines()
    farm.create_tree("--max-size", "100%")
    farm.start_gateway(
        "gateway",
        f"--reconnect-timeout={RECONNECT_TIMEOUT}s",
        f"--grpc-listen=127.0.0.1:{GRPC_PORT}",
    )
    reference_time, expected_output = run_build(farm, "first", "true")
    if expected_output is None:
        raise SetupError("the first build has failed")
    pids = " ".join(str(server.pid) for server in farm.servers.values())
    duration, output = run_build(farm, "second", "true" if is_control else f"kill -9 {pids}; true")
    if output != expected_output:
        return "the build has failed" if output is None else "the build has a wrong output"
    if duration > reference_time + MAX_DELAY:
        return f"the build took {duration:.0f} s instead of {reference_time:.0f} s"
    return None


run_test(test, timeout=180)
