#!/usr/bin/env python3
"""A job in its own mount namespace stays on the old daemon after `mount --replace`. Its locks must
end when it exits, also if an idle HTTP connection keeps the old daemon running.
The control has no HTTP connection. --measure waits up to 100 s, and prints the duration."""
import fcntl
import http.client
import subprocess
import sys
import time

from harness.files import read_file
from harness.network import find_free_port
from harness.operator_cluster import run_test
from harness.waiting import wait_until

FILE_COUNT = 100
JOB = """
import fcntl, os, sys
files = [open(f"{sys.argv[1]}/lock{index}", "w") for index in range(int(sys.argv[2]))]
for file in files:
    fcntl.flock(file, fcntl.LOCK_EX)
print(flush=True)
sys.stdin.read()
os._exit(0)
"""


def count_held_locks(mount_point):
    held_count = 0
    for index in range(FILE_COUNT):
        with open(f"{mount_point}/lock{index}") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                held_count += 1
    return held_count


def check_behaviour(fixture):
    pool, port = fixture.create_pool("pool"), find_free_port()
    options = ("--http-listen", f"127.0.0.1:{port}", "--fuse-transport", "dev")
    mount_point = fixture.mount_pool(pool, *options)
    other_mount_point = fixture.mount_pool(pool)
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
    connection.request("GET", "/missing")
    connection.getresponse().read()
    if fixture.is_control:
        connection.close()
    job = fixture.start_program(
        ["unshare", "--mount", sys.executable, "-c", JOB, mount_point, str(FILE_COUNT)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    job.stdout.readline()
    successor = fixture.start_poolfs(
        "mount", pool, mount_point, "--foreground", "--replace", *options
    )
    if not wait_until(lambda: b"mounted " in read_file(successor.log_path), 20):
        raise RuntimeError(f"the replacement failed: {read_file(successor.log_path)}")
    job.stdin.close()
    job.wait(10)
    exit_time = time.monotonic()
    timeout = 100 if "--measure" in sys.argv else 10
    is_free = wait_until(lambda: count_held_locks(other_mount_point) == 0, timeout, 0.5)
    duration = time.monotonic() - exit_time
    print(f"waited {duration:.1f} s")
    if not is_free:
        held_count = count_held_locks(other_mount_point)
        return (
            f"{held_count} of {FILE_COUNT} locks are held {duration:.0f} s after their process"
            " exited"
        )


run_test(check_behaviour)
