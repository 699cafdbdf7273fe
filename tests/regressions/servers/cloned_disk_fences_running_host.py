#!/usr/bin/env python3
"""P1: a running mapped host is never declared dead, since it could still store.

A mount namespace stands for a machine. The disk of one that runs a mount is cloned into another
with the same firmware UUID, which mounts the pool too. Expected: the first host keeps its flock.
With --control, the clone has a UUID of its own.
"""
import fcntl
import os
import shutil
import subprocess

from servers_harness import run_test, wait_until

BOOT_SCRIPT = """
  echo "$1" > boot_id
  mount --bind disk /var/lib
  mount --bind boot_id /proc/sys/kernel/random/boot_id
  mount -t tmpfs tmpfs /sys/class
  mkdir -p /sys/class/dmi/id
  echo "$2" > /sys/class/dmi/id/product_uuid
  exec "$3" mount ../pool mount --foreground --fuse-transport dev
"""


def boot_machine(network, node, firmware_uuid):
    directory = f"{network.directory}/{node}"
    for name in ("disk", "mount"):
        os.makedirs(f"{directory}/{name}", exist_ok=True)
    command = ["unshare", "--mount", "sh", "-ec", BOOT_SCRIPT, "boot", node, firmware_uuid]
    daemon = network.daemons[node] = subprocess.Popen([*command, network.binary], cwd=directory)
    network.processes.append(daemon)
    path = f"/proc/{daemon.pid}/root{directory}/mount"
    assert wait_until(lambda: os.stat(path).st_dev != os.stat(directory).st_dev, 30)
    return os.open(path + "/lock", os.O_RDWR | os.O_CREAT)


def test(network, is_control):
    network.run_local_command("mkfs", network.directory + "/pool", "--size", "128M")
    fcntl.flock(boot_machine(network, "original", "uuid-1"), fcntl.LOCK_EX)
    shutil.copytree(network.directory + "/original/disk", network.directory + "/clone/disk")
    descriptor = boot_machine(network, "clone", "uuid-2" if is_control else "uuid-1")
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return None
    return "the clone recovered the record of a running host, and acquired its flock"


run_test(test)
