"""Warm Bazel builds from gRPC, HTTP and nginx. Needs `tests/tools/run-conda --install` and nginx.

Run as root in bench/: python3 -m comparison.bazel
"""

import contextlib
import re
import statistics
import subprocess
from pathlib import Path

from .systems import POOLFS, create_scratch_directory, run_command, start_nginx

TOOLS_DIRECTORY = Path("/var/lib/poolfs-dev/conda/current")
HTTP_PORT, GRPC_PORT, NGINX_PORT = 17470, 17472, 17480
ACTION_COUNT = 1000
WARMUP_ROUND_COUNT, ROUND_COUNT = 3, 9
RULE = f"""
def generate_files(context):
    outputs = [context.actions.declare_file(str(index)) for index in range({ACTION_COUNT})]
    for index, output in enumerate(outputs):
        command = "seq %d %d >%s" % (index, 2000 + 20 * index, output.path)
        context.actions.run_shell(outputs = [output], command = command)
    return DefaultInfo(files = depset(outputs))
generated_files = rule(generate_files)
"""


def write_workspace(directory: Path) -> None:
    files = {"workspace/MODULE.bazel": "", "workspace/rule.bzl": RULE,
             "workspace/BUILD": 'load(":rule.bzl", "generated_files")\n'
                                'platform(name = "host")\ngenerated_files(name = "files")\n',
             "modules/bazel_tools/MODULE.bazel": 'module(name = "bazel_tools")\n'}
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


def run_bazel(directory: Path, *arguments: str) -> str:
    environment = {"PATH": f"{TOOLS_DIRECTORY}/bin:/usr/bin", "HOME": str(directory),
                   "JAVA_HOME": f"{TOOLS_DIRECTORY}/lib/jvm", "USER": "root"}
    return subprocess.run(["bazel", f"--output_base={directory}/output", *arguments],
                          cwd=directory / "workspace", env=environment, capture_output=True,
                          text=True, timeout=600, check=True).stderr


def measure_build(directory: Path, options: list[str], expected_hit_count: int | None) -> float:
    run_bazel(directory, "clean")
    log = run_bazel(directory, "build", f"--registry=file://{directory}/modules",
                    f"--override_repository=bazel_tools={directory}/modules/bazel_tools",
                    "--incompatible_autoload_externally=", "--host_platform=//:host",
                    "--platforms=//:host", "--jobs=16", "--spawn_strategy=local", *options,
                    "//:files")
    if expected_hit_count and f"{expected_hit_count} remote cache hit" not in log:
        raise RuntimeError(f"a warm build lacks hits:\n{log}")
    return float(re.findall(r"Elapsed time: ([0-9.]+)", log)[0])


def main() -> None:
    with create_scratch_directory() as directory, contextlib.ExitStack() as stack:
        cluster = directory / "cluster"
        run_command(POOLFS, "cluster", "up", cluster, "--hosts=1", "--transport=tcp",
                    f"--mount-option=--http-listen=127.0.0.1:{HTTP_PORT}",
                    f"--mount-option=--grpc-listen=127.0.0.1:{GRPC_PORT}")
        stack.callback(run_command, POOLFS, "cluster", "down", cluster)
        run_command(POOLFS, "cache", "create", cluster / "host0/cache")
        nginx_url = stack.enter_context(start_nginx(directory, "127.0.0.1", NGINX_PORT))
        write_workspace(directory)
        stack.callback(run_bazel, directory, "shutdown")
        caches = {"gRPC": [f"--remote_cache=grpc://127.0.0.1:{GRPC_PORT}",
                           "--remote_instance_name=cache/grpc"],
                  "HTTP": [f"--remote_cache=http://127.0.0.1:{HTTP_PORT}/cache/http"],
                  "nginx": [f"--remote_cache={nginx_url}"]}
        seconds = {name: [measure_build(directory, options, None)]
                   for name, options in caches.items()}
        for _ in range(WARMUP_ROUND_COUNT + ROUND_COUNT):
            for name, options in caches.items():
                seconds[name].append(measure_build(directory, options, ACTION_COUNT))
    for name, values in seconds.items():
        warm_values = values[-ROUND_COUNT:]
        print(f"{name}: cold {values[0]:.2f} s, warm {statistics.median(warm_values):.3f} s "
              f"({min(warm_values):.3f} to {max(warm_values):.3f})")


if __name__ == "__main__":
    main()
