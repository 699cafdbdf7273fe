#!/usr/bin/env python3
"""A mapped host that resumes after `poolfs fence` must not damage other files.

The host is paused during writes, and fenced from a mount namespace with another boot ID, which
stands for another machine. Its blocks are then reused. With --control it is not fenced.
"""
import json
import os
import signal
import subprocess
import sys
import time

from harness.library_cluster import run_test
from harness.processes import pause_daemon
from harness.waiting import wait_until
from full_pool_steps import fill_data_heap

ROUND_COUNT = 6
FENCE_SCRIPT = """
  echo other > boot_id
  mount --bind boot_id /proc/sys/kernel/random/boot_id
  exec "$0" fence pool "$@"
"""
WRITER = """import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
content = b"a" * (1 << 20)
print(flush=True)
while True: os.pwrite(descriptor, content, 0)"""


def fence_host(cluster, pid, options):
    hosts = json.loads(cluster.run_command("status", cluster.pool_path, "--json").stdout)["hosts"]
    index = next(host["index"] for host in hosts if host["pid"] == pid)
    command = ["unshare", "--mount", "sh", "-ec", FENCE_SCRIPT, cluster.binary, str(index)]
    subprocess.run([*command, *options], cwd=cluster.directory, check=True, timeout=60)


def run_round(cluster, name, is_control, fence_options):
    cluster.make_pool("--size", "128M")
    survivor = cluster.start_mount(f"survivor{name}", cluster.pool_path)
    victim = cluster.start_mount(f"victim{name}", cluster.pool_path)
    daemon = cluster.processes[-1]
    writers = [
        subprocess.Popen(
            [sys.executable, "-c", WRITER, f"{victim}/{index}"], stdout=subprocess.PIPE
        )
        for index in range(4)
    ]
    cluster.processes += writers
    for writer in writers:
        writer.stdout.readline()
    time.sleep(0.2)
    pause_daemon(daemon)
    for writer in writers:
        writer.kill()
    if not is_control:
        fence_host(cluster, daemon.pid, fence_options)
    fill_data_heap(f"{survivor}/filler")
    daemon.send_signal(signal.SIGCONT)
    wait_until(lambda: all(writer.poll() is not None for writer in writers), 2)
    try:
        with open(f"{survivor}/filler", "rb") as file:
            return "another file has changed" if file.read().strip(b"f") else None
    except OSError as error:
        return f"another file is damaged: {error}"


def find_violation(cluster, is_control, fence_options=()):
    for index in range(ROUND_COUNT):
        if violation := run_round(cluster, index, is_control, fence_options):
            return violation
        os.unlink(cluster.pool_path)
    return None


if __name__ == "__main__":
    run_test(find_violation)
