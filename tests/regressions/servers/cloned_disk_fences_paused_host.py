#!/usr/bin/env python3
"""P1: a paused mapped host is never declared dead, since it could still store.

A mount namespace stands for a machine. While its mount's daemon is stopped, its disk is cloned into
another with the same firmware UUID, which mounts the pool too. Expected: the first host keeps its
record. With --control, the clone has a UUID of its own.
"""
import json
import shutil
import signal

from harness.network_cluster import run_test
from scenario_steps import boot_machine


def test(network, is_control):
    pool_path = network.directory + "/pool"
    network.run_local_command("mkfs", pool_path, "--size", "128M", "--lease", "10m")
    boot_machine(network, "original", "uuid-1")
    daemon = network.daemons["original"]
    daemon.send_signal(signal.SIGSTOP)
    try:
        shutil.copytree(network.directory + "/original/disk", network.directory + "/clone/disk")
        boot_machine(network, "clone", "uuid-2" if is_control else "uuid-1")
        hosts = json.loads(network.run_local_command("status", pool_path, "--json").stdout)["hosts"]
    finally:
        daemon.send_signal(signal.SIGCONT)
    if not any(host["pid"] == daemon.pid and host["state"] == "live" for host in hosts):
        return "the clone declared a paused host dead"


run_test(test)
