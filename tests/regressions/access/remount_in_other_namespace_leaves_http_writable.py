#!/usr/bin/env python3
"""After `mount -o remount,ro`, the HTTP listener refuses every change.

A remount makes the superblock read-only in every mount namespace. Here the command runs in a copy
of the daemon's mount namespace, as in a systemd unit with PrivateTmp=yes. With --control it runs in
the daemon's own namespace.
"""
import os
import subprocess
import time

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.listener_cluster import run_test
from harness.mounts import enter_private_mount_namespace
from harness.system_calls import get_outcome
from harness.verdict import SetupError


def remount(host, mode, is_in_other_namespace):
    """Runs the two commands of mount.poolfs."""
    command = (
        f"mount --internal-only -o remount,nodev,nosuid,{mode} {host.path} && stat -f {host.path}"
    )
    subprocess.run(
        (["unshare", "--mount"] if is_in_other_namespace else []) + ["sh", "-c", command],
        check=True,
        stdout=subprocess.DEVNULL,
        timeout=20,
    )


def test(binary, is_control):
    enter_private_mount_namespace()
    with AccessCluster(binary) as cluster:
        host, observer = cluster.start_host(), cluster.start_host()
        cluster.run_command("cache", "create", f"{host.path}/cache")
        # Any other change of the daemon's mount table hides the bug, so there are several attempts.
        for _ in range(5):
            remount(host, "rw", is_in_other_namespace=False)
            if host.send_request("PUT", "/cache/old", b"old")[0] != 201:
                raise SetupError("a PUT on the writable mount has failed")
            remount(host, "ro", is_in_other_namespace=not is_control)
            if get_outcome(lambda: write_file(f"{host.path}/file", b"content")) != "EROFS":
                raise SetupError("the remount has not made the mount read-only")
            time.sleep(2)
            statuses = [
                host.send_request("PUT", "/cache/new", b"new")[0],
                host.send_request("DELETE", "/cache/old")[0],
            ]
            names = os.listdir(f"{observer.path}/cache")
            if statuses != [403, 403] or names != ["old"]:
                return [
                    f"2 s after the remount, PUT and DELETE get {statuses}, and another host lists"
                    f" {names}"
                ]
        return []


run_test(test)
