#!/usr/bin/env python3
"""A go command that succeeds with a local GOCACHE must also succeed with `poolfs go-cache`.

Under `ulimit -n 1024`, `go list -deps -test std cmd` must list all packages. `poolfs go-cache` must
not need one descriptor for each entry that the command uses. The control keeps the inherited limit.
Needs Go 1.24 or later in $GO or $PATH.
"""
import resource
import subprocess

from harness.client_cluster import ClientCluster, find_go
from harness.listener_cluster import run_test
from harness.verdict import SetupError

ARGUMENTS = ["list", "-deps", "-test", "std", "cmd"]


def check_command(binary, is_control):
    go = find_go()

    def limit_descriptors():
        if not is_control:
            resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))

    with ClientCluster(binary) as cluster:
        host = cluster.start_host()
        cluster.run_command("cache", "create", f"{host.path}/cache", "--max-size", "100%")
        local, shared = (
            subprocess.run(
                [go, *ARGUMENTS],
                env=cluster.make_go_environment(cache_host, name),
                cwd=cluster.directory,
                capture_output=True,
                text=True,
                timeout=50,
                preexec_fn=limit_descriptors,
            )
            for name, cache_host in (("local", None), ("shared", host))
        )
        if local.returncode != 0:
            raise SetupError(f"the command fails with GOCACHE: {local.stderr}")
        print("\n".join(shared.stderr.splitlines()[-3:]))
        if (shared.returncode, shared.stdout) != (0, local.stdout):
            return [
                f"the command exits with {shared.returncode}, and lists "
                f"{len(shared.stdout.splitlines())} of {len(local.stdout.splitlines())} packages"
            ]
    return []


run_test(check_command)
