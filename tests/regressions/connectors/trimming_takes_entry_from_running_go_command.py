#!/usr/bin/env python3
"""Trimming to --max-local-size must not take an entry from a running go command.

`go list -compiled` stores an entry for each of 1,000 new packages, and reads it back at once.
It is paused repeatedly, and in each pause a short go command on another package ends and trims the
same local directory, which is above its limit. Every command must succeed. The control keeps the
default limit of 2 GiB.
Needs Go 1.24 or later in $GO or $PATH.
"""
import signal
import subprocess
import time

from harness.client_cluster import ClientCluster, find_go
from harness.files import write_with_parents
from harness.listener_cluster import run_test


def check_commands(binary, is_control):
    go = find_go()
    with ClientCluster(binary) as cluster:
        host = cluster.start_host()
        cluster.run_command("cache", "create", f"{host.path}/cache", "--max-size", "100%")
        source = f"{cluster.directory}/source"
        options = {
            "cwd": source,
            "stdout": subprocess.DEVNULL,
            "env": cluster.make_go_environment(
                host, "first", "" if is_control else "--max-local-size 1M"
            ),
        }
        write_with_parents(f"{source}/go.mod", "module example.test/m\ngo 1.24\n")
        write_with_parents(f"{source}/other/other.go", "package other\n")
        deadline = time.monotonic() + 40
        for round_index in range(10):
            for index in range(1000):
                write_with_parents(
                    f"{source}/many/p{index}/p{index}.go", f"package p // Round {round_index}.\n"
                )
            with open(f"{cluster.directory}/errors", "w") as error_file:
                command = subprocess.Popen(
                    [go, "list", "-compiled", "./many/..."], stderr=error_file, **options
                )
            while command.poll() is None:
                command.send_signal(signal.SIGSTOP)
                try:
                    subprocess.run([go, "list", "./other"], timeout=30, check=True, **options)
                finally:
                    command.send_signal(signal.SIGCONT)
                time.sleep(0.01)
            if command.returncode != 0:
                error = open(f"{cluster.directory}/errors").readlines()[-1].strip()
                return [f"the command fails in round {round_index + 1}: {error}"]
            if time.monotonic() > deadline:
                break
    return []


run_test(check_commands)
