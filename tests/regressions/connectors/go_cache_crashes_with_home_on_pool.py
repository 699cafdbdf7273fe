#!/usr/bin/env python3
"""go commands on several hosts must succeed although they share a HOME in the pool.

The first host is paused during a command. Two others then list new packages at once, 5 times.
The control gives each a local HOME.
Needs Go 1.24 or later in $GO or $PATH.
"""
import base64
import hashlib
import json
import signal
import subprocess

from harness.client_cluster import ClientCluster, find_go
from harness.files import write_with_parents
from harness.listener_cluster import run_test


def start_long_command(environment):
    """Stores an empty output. The process ends with its input."""
    process = subprocess.Popen(
        environment["GOCACHEPROG"].split(),
        env=environment,
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    digest = base64.b64encode(hashlib.sha256().digest()).decode()
    request = {"ID": 1, "Command": "put", "ActionID": digest, "OutputID": digest}
    print(json.dumps(request), file=process.stdin, flush=True)
    for _ in range(2):
        process.stdout.readline()
    return process


def check_commands(binary, is_control):
    go = find_go()
    with ClientCluster(binary) as cluster:
        hosts = [cluster.start_host() for _ in range(3)]
        cluster.run_command("cache", "create", f"{hosts[0].path}/cache")
        source = f"{cluster.directory}/source"
        write_with_parents(f"{source}/go.mod", "module example.test/m\ngo 1.24\n")
        # Go's own telemetry counters are in a shared mapping.
        write_with_parents(f"{hosts[0].path}/home/.config/go/telemetry/mode", "off")
        environments = [
            cluster.make_go_environment(host, str(index), "--max-local-size 1M")
            for index, host in enumerate(hosts)
        ]
        if not is_control:
            for host, environment in zip(hosts, environments):
                environment["HOME"] = f"{host.path}/home"
        long_command = start_long_command(environments[0])
        hosts[0].process.send_signal(signal.SIGSTOP)
        for round_index in range(5):
            for index in range(50):
                write_with_parents(
                    f"{source}/p{index}/p.go", f"package p // Round {round_index}.\n"
                )
            commands = [
                subprocess.Popen(
                    [go, "list", "-compiled", "./..."],
                    cwd=source,
                    text=True,
                    env=environment,
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.PIPE,
                )
                for environment in environments[1:]
            ]
            results = [(command.communicate()[1], command.returncode) for command in commands]
            if failures := [result for result in results if result != ("", 0)]:
                return [f"(errors, exit status) in round {round_index}: {failures[0]}"]
        hosts[0].process.send_signal(signal.SIGCONT)
        long_command.communicate()
    return []


run_test(check_commands)
