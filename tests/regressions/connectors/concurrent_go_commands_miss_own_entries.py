#!/usr/bin/env python3
"""Concurrent go commands on one host must succeed with `poolfs go-cache`, as with a local GOCACHE.

`go list -compiled`, which gopls and the linters use, stores an entry for each package and reads it
back at once. Two such commands run at the same time on 300 new packages, 10 times, with default
options and no fault. The control runs them one after the other.
Needs Go 1.24 or later in $GO or $PATH.
"""
import subprocess

from harness.client_cluster import ClientCluster, find_go
from harness.files import write_with_parents
from harness.listener_cluster import run_test

ROUND_COUNT = 10


def check_commands(binary, is_control):
    go = find_go()
    with ClientCluster(binary) as cluster:
        host = cluster.start_host()
        cluster.run_command("cache", "create", f"{host.path}/cache", "--max-size", "100%")
        source = f"{cluster.directory}/source"
        environment = cluster.make_go_environment(host, "first")
        write_with_parents(f"{source}/go.mod", "module example.test/m\ngo 1.24\n")
        errors = []
        for round_index in range(ROUND_COUNT):
            for index in range(300):
                write_with_parents(
                    f"{source}/p{index}/p.go", f"package p // Round {round_index}.\n"
                )
            commands = []
            for index in range(2):
                with open(f"{cluster.directory}/errors{index}", "w") as error_file:
                    commands.append(
                        subprocess.Popen(
                            [go, "list", "-compiled", "./..."],
                            cwd=source,
                            env=environment,
                            stdout=subprocess.DEVNULL,
                            stderr=error_file,
                        )
                    )
                if is_control:
                    commands[-1].wait(30)
            for index, command in enumerate(commands):
                if command.wait(30) != 0:
                    errors.append(
                        open(f"{cluster.directory}/errors{index}").readlines()[-1].strip()
                    )
        return [f"{len(errors)} of {2 * ROUND_COUNT} commands fail: {errors[0]}"] if errors else []


run_test(check_commands)
