#!/usr/bin/env python3
"""A host that stops while it writes a program must not keep others from running it (P3).

A remote host is paused during `cp tool POOL/tool`, with the default lease of 120 s. Another host
repeats the copy, and starts the program. With --control the pause follows the close(). With
--mapped the hosts map the pool. With --kill the daemon is killed, and the other daemon has its own
/dev/shm, as on another machine.
"""
import errno
import os
import signal
import subprocess
import sys
import time

from harness.library_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_until

PROGRAM = b"#!/bin/sh\nexit 0\n"
TIMEOUT_SECONDS = 20


def start_mount_on_other_machine(cluster, url):
    """Returns a path to the mount, which is in its own mount namespace."""
    mount_point = f"{cluster.build_directory}/healthy"
    os.mkdir(mount_point)
    script = 'mount -t tmpfs shm /dev/shm && exec "$0" mount "$1" "$2" --foreground'
    daemon = subprocess.Popen(
        ["unshare", "--mount", "sh", "-c", script, cluster.binary, url, mount_point],
        stderr=subprocess.DEVNULL,
    )
    cluster.processes.append(daemon)
    path = f"/proc/{daemon.pid}/root{mount_point}"
    if not wait_until(lambda: os.stat(path).st_dev != os.stat(mount_point).st_dev, 20):
        raise SetupError(f"cannot mount {url}")
    return path


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    location = cluster.pool_path if "--mapped" in sys.argv else cluster.start_server()
    failing_mount = cluster.start_mount("failing", location)
    daemon = cluster.processes[-1]
    if "--kill" in sys.argv:
        path = start_mount_on_other_machine(cluster, location) + "/tool"
    else:
        path = cluster.start_mount("healthy", location) + "/tool"
    writer = subprocess.Popen(
        [
            sys.executable,
            "-c",
            "import os, sys\n"
            "os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT, 0o755), b'#!/bin')\n"
            "print(flush=True)\n"
            "sys.stdin.read()",
            f"{failing_mount}/tool",
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    cluster.processes.append(writer)
    writer.stdout.readline()
    if is_control:
        writer.communicate(timeout=10)
        time.sleep(1)
    if "--kill" in sys.argv:
        daemon.kill()
        daemon.wait(10)
        writer.kill()
    else:
        daemon.send_signal(signal.SIGSTOP)
    with open(path, "wb") as file:
        file.write(PROGRAM)
    start_time = time.monotonic()
    failure_count = 0
    while time.monotonic() < start_time + TIMEOUT_SECONDS:
        try:
            subprocess.run([path], check=True, timeout=30)
            break
        except OSError as error:
            if error.errno != errno.ETXTBSY:
                raise
            failure_count += 1
    if failure_count == 0:
        return None
    return (
        f"{failure_count} starts of the rebuilt program give ETXTBSY, during "
        f"{time.monotonic() - start_time:.0f} s"
    )


run_test(find_violation)
