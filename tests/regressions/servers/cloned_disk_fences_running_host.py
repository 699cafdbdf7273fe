#!/usr/bin/env python3
"""P1: a running mapped host is never declared dead, since it could still store.

A mount namespace stands for a machine. The disk of one that runs a mount is cloned into another
with the same firmware UUID, which mounts the pool too. Expected: the first host keeps its flock.
With --control, the clone has a UUID of its own.
"""
import fcntl
import os
import shutil

from harness.network_cluster import run_test
from scenario_steps import boot_machine


def open_lock_file(mount_point):
    return os.open(mount_point + "/lock", os.O_RDWR | os.O_CREAT)


def test(network, is_control):
    network.run_local_command("mkfs", network.directory + "/pool", "--size", "128M")
    fcntl.flock(open_lock_file(boot_machine(network, "original", "uuid-1")), fcntl.LOCK_EX)
    shutil.copytree(network.directory + "/original/disk", network.directory + "/clone/disk")
    descriptor = open_lock_file(
        boot_machine(network, "clone", "uuid-2" if is_control else "uuid-1")
    )
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return None
    return "the clone recovered the record of a running host, and acquired its flock"


run_test(test)
