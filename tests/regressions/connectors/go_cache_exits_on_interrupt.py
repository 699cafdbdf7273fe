#!/usr/bin/env python3
"""Ctrl-C, a SIGINT to the process group, must not end `go run` before its program has exited.

The program handles SIGINT, and writes a file after 1 s. `go run` must wait for that, and have the
exit status that it has with GOCACHE. The control compares two commands with GOCACHE.
"""
import os
import signal
import subprocess

from harness.client_cluster import ClientCluster, find_go
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_until

SOURCE = """package main

import ("os"; "os/signal"; "time")

func main() {
    signals := make(chan os.Signal, 1)
    signal.Notify(signals, os.Interrupt)
    os.WriteFile(os.Args[1]+".started", nil, 0o644)
    <-signals
    time.Sleep(time.Second)
    os.WriteFile(os.Args[1]+".finished", nil, 0o644)
}
"""


def interrupt_command(cluster, environment, name):
    """Returns the exit status, whether the program had finished by then, and the output."""
    prefix = f"{cluster.directory}/{name}"
    with open(f"{prefix}.log", "w") as log:
        process = subprocess.Popen(
            [find_go(), "run", "main.go", prefix],
            cwd=f"{cluster.directory}/source",
            env=environment,
            stdout=log,
            stderr=log,
            start_new_session=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
    try:
        if not wait_until(lambda: os.path.exists(f"{prefix}.started"), 90):
            raise SetupError("the program has not started after 90 s")
        os.killpg(process.pid, signal.SIGINT)
        exit_status = process.wait(20)
        return exit_status, os.path.exists(f"{prefix}.finished"), open(f"{prefix}.log").read()
    finally:
        try:
            os.killpg(process.pid, signal.SIGKILL)
        except ProcessLookupError:
            pass


def compare_commands(binary, is_control):
    with ClientCluster(binary) as cluster:
        host = cluster.start_host()
        cluster.run_command("cache", "create", f"{host.path}/cache")
        write_with_parents(f"{cluster.directory}/source/main.go", SOURCE)
        expected = interrupt_command(cluster, cluster.make_go_environment(None, "a"), "expected")
        environment = cluster.make_go_environment(None if is_control else host, "a")
        actual = interrupt_command(cluster, environment, "actual")
        if actual[:2] == expected[:2]:
            return []
        return [f"(exit status, program has finished, output) is {actual} instead of {expected}"]


run_test(compare_commands)
