#!/usr/bin/env python3
"""A local copy of `poolfs go-cache` must stay in place for a running go command.

One command builds a program, has a hit for its library, and waits before it links. Meanwhile
another command on the same host runs `go build -o library.a ./library`. Both must succeed, as they
do with a local GOCACHE. The control uses only GOCACHE. Needs Go 1.24 or later in $GO or $PATH.
"""
import os
import subprocess

from harness.client_cluster import ClientCluster, find_go
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_until

TOOL_WRAPPER = """#!/bin/sh
case "$1 $2" in
  */link\\ -V=full) ;;
  */link\\ *) touch linking; for _ in $(seq 600); do [ -e resume ] && break; sleep 0.1; done ;;
esac
exec "$@"
"""


def check_builds(binary, is_control):
    go = find_go()
    with ClientCluster(binary) as cluster:
        host = cluster.start_host()
        cluster.run_command("cache", "create", f"{host.path}/cache", "--max-size", "100%")
        source = f"{cluster.directory}/source"
        write_with_parents(f"{source}/go.mod", "module example.test/m\ngo 1.24\n")
        write_with_parents(
            f"{source}/library/library.go", "package library\n\nfunc GetOne() int { return 1 }\n"
        )
        write_with_parents(
            f"{source}/main.go",
            (
                'package main\n\nimport "example.test/m/library"\n\n'
                "func main() { println(library.GetOne()) }\n"
            ),
        )
        write_with_parents(f"{source}/wrapper", TOOL_WRAPPER)
        options = {
            "env": cluster.make_go_environment(None if is_control else host, "first"),
            "cwd": source,
            "text": True,
            "stdout": subprocess.PIPE,
            "stderr": subprocess.STDOUT,
        }
        subprocess.run([go, "build", "./library"], check=True, timeout=60, **options)
        program_build = subprocess.Popen(
            [go, "build", "-toolexec", f"/bin/sh {source}/wrapper", "-o", "program", "."], **options
        )
        try:
            if not wait_until(lambda: os.path.exists(f"{source}/linking"), 80):
                raise SetupError("the first command has not reached the linker after 80 s")
            library_build = subprocess.run(
                [go, "build", "-x", "-o", "library.a", "./library"], timeout=20, **options
            )
            print(library_build.stdout)
            write_with_parents(f"{source}/resume", "")
            output = program_build.communicate(timeout=20)[0]
        finally:
            program_build.kill()
        print(output)
        if program_build.returncode != 0 or library_build.returncode != 0:
            return [
                f"the commands exit with {program_build.returncode} and {library_build.returncode}"
            ]
    return []


run_test(check_builds)
