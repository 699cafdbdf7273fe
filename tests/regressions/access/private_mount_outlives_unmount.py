#!/usr/bin/env python3
"""A daemon that is not root has listed a directory and served a mapping. It must exit after an
unmount, after the last close that follows a lazy unmount, and after SIGTERM. The second round
denies user namespaces, so that the daemon has no private mount. --control omits that round.
"""
import mmap
import os
import subprocess

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.listener_cluster import run_test
from harness.mounts import is_mounted
from harness.system_calls import libc
from harness.users import deny_user_namespaces, run_as_user
from harness.waiting import wait_until

DAEMON_ID, TIMEOUT = 65534, 30


def use_mount(host, ending):
    write_file(f"{host.path}/file", b"content")
    with open(f"{host.path}/file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = 1
        mapping.flush()
    directory = os.open(host.path, os.O_RDONLY)
    if ending == "lazy":
        subprocess.run(["fusermount3", "-uz", host.path], check=True)
    return os.listdir(directory)


def check_ending(cluster, ending, has_private_mount):
    host = cluster.start_host(has_listener=False)
    if ("has no private mount" in host.read_log()) == has_private_mount:
        return f"the log does not match: {host.read_log()}"
    if (names := run_as_user(DAEMON_ID, lambda: use_mount(host, ending))) != ["file"]:
        return f"the listing gives {names}"
    if ending == "signal":
        host.process.terminate()
    elif ending == "unmount":
        wait_until(lambda: libc.umount(host.path.encode()) == 0, TIMEOUT)
    if not wait_until(lambda: host.process.poll() is not None, TIMEOUT):
        return f"the daemon still runs after {TIMEOUT} s"
    if host.process.returncode != 0 or is_mounted(host.path):
        return f"exit status {host.process.returncode}, is_mounted={is_mounted(host.path)}"
    return None


def test_endings(binary, is_control):
    violations = []
    with AccessCluster(binary) as cluster:
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        for has_private_mount in (True,) if is_control else (True, False):
            if not has_private_mount:
                deny_user_namespaces()
            for ending in ("unmount", "lazy", "signal"):
                if violation := check_ending(cluster, ending, has_private_mount):
                    violations.append(f"{ending}, {has_private_mount=}: {violation}")
    return violations


run_test(test_endings, 280)
