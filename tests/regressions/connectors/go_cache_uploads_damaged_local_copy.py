#!/usr/bin/env python3
"""A damaged local copy on one host must not change the build output of another host.

One host builds a program. One byte of its local copy of a library's output changes, as by a disk
fault, and the host rebuilds everything with `go build -a`, which repairs a local GOCACHE. A second
host with an empty local directory must then build a program that prints the source's text.
The control leaves the local copy intact. Needs Go 1.24 or later in $GO or $PATH.
"""
import os
import subprocess

from harness.client_cluster import ClientCluster, find_go
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError

TEXT = b"text-of-the-library-0000"


def damage_local_copy(directory):
    for parent, _, names in os.walk(directory):
        for path in (f"{parent}/{name}" for name in names):
            if os.path.islink(path):
                continue
            with open(path, "r+b") as local_copy:
                content = local_copy.read()
                if content.startswith(b"!<arch>") and TEXT in content:
                    local_copy.seek(content.rindex(TEXT) + len(TEXT) - 1)
                    local_copy.write(b"1")
                    return
    raise SetupError(f"{directory} has no copy of the library")


def check_output(binary, is_control):
    go = find_go()
    with ClientCluster(binary) as cluster:
        hosts = [cluster.start_host(), cluster.start_host()]
        cluster.run_command("cache", "create", f"{hosts[0].path}/cache", "--max-size", "100%")
        source = f"{cluster.directory}/source"
        write_with_parents(f"{source}/go.mod", "module example.test/m\ngo 1.24\n")
        write_with_parents(
            f"{source}/library/library.go",
            (
                "package library\n\n//go:noinline\n"
                f'func GetText() string {{ return "{TEXT.decode()}" }}\n'
            ),
        )
        write_with_parents(
            f"{source}/main.go",
            (
                'package main\n\nimport "example.test/m/library"\n\n'
                "func main() { println(library.GetText()) }\n"
            ),
        )
        first, second = (
            cluster.make_go_environment(host, str(index)) for index, host in enumerate(hosts)
        )

        def run_go(environment, *arguments):
            return subprocess.run(
                [go, *arguments],
                env=environment,
                cwd=source,
                timeout=50,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            ).stdout.strip()

        if run_go(first, "run", ".") != TEXT:
            raise SetupError("the first build is wrong")
        if not is_control:
            damage_local_copy(first["HOME"])
        print("go build -a:", run_go(first, "build", "-a", "./library"))
        output = run_go(second, "run", ".")
        return [] if output == TEXT else [f"the second host's program prints {output}, not {TEXT}"]


run_test(check_output)
