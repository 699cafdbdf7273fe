#!/usr/bin/env python3
"""An unrelated mount during an outage must not break the descriptors of `poolfs run`.

The program calls only stat() during the outage. The control mounts nothing. The test has a mount
namespace of its own, so that other mounts of the machine do not affect the control.
"""
import ctypes
import os
import subprocess

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_until

CLONE_NEWNS = 0x20000


def mount_during_outage(binary, is_control):
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise SetupError("unshare(CLONE_NEWNS) has failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with ClientCluster(binary, is_remote=True) as cluster:
        host = cluster.start_host("--reconnect-timeout", "1s", "--allow-other")
        path, other_mount_point = f"{host.path}/input", f"{cluster.directory}/unrelated"
        write_with_parents(path, b"input")
        os.mkdir(other_mount_point)
        client = cluster.start_client(True)
        descriptor = client.open_file(path)
        cluster.kill_server()
        if not is_control:
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", other_mount_point], check=True)
            subprocess.run(["umount", other_mount_point], check=True)
        client.evaluate_expression(f"os.stat({path!r})")
        cluster.start_server()
        if not wait_until(lambda: os.path.exists(path), 20):
            raise SetupError("the mount has not reconnected after 20 s")
        result = client.evaluate_expression(f"os.read({descriptor}, 5)")
        return [] if result == "b'input'" else [f"after the outage, read() gives {result}"]


run_test(mount_during_outage)
