#!/usr/bin/env python3
"""While the memory server is paused for 2.5 s, far below --reconnect-timeout, calls wait and then
succeed. That includes flock and fstat on a host that has mapped a file which another host extends.
A failed flock holds no lock. With --control, each pause lasts 1 s.
"""
import errno
import fcntl
import mmap
import os
import random
import signal
import time

from harness.files import write_file
from harness.load_cluster import run_test

PAUSE_COUNT = 25


def pause_server(server_id, seconds):
    for _ in range(PAUSE_COUNT):
        time.sleep(random.uniform(0.1, 0.3))
        os.kill(server_id, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(server_id, signal.SIGCONT)


def is_locked(descriptor):
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    return False


def test_pause(cluster, is_control):
    cluster.create_pool(is_remote=True)
    first, second = cluster.start_host(), cluster.start_host()
    write_file(f"{second}/file", b"x")
    reader, writer = os.open(f"{first}/file", os.O_RDONLY), os.open(
        f"{second}/file", os.O_WRONLY | os.O_APPEND
    )
    mapping, failures = mmap.mmap(reader, 1, prot=mmap.PROT_READ), []
    pause_seconds = 1 if is_control else 2.5
    cluster.start_child(pause_server, cluster.server.pid, pause_seconds)
    deadline = time.monotonic() + PAUSE_COUNT * (pause_seconds + 0.2)
    while time.monotonic() < deadline and len(failures) < 3:
        for name, function in (
            ("flock", lambda: fcntl.flock(reader, fcntl.LOCK_EX)),
            ("fstat", lambda: os.fstat(reader)),
        ):
            assert mapping[0] == ord("x")
            os.write(writer, b"x")
            start = time.monotonic()
            try:
                function()
            except OSError as error:
                failures.append(
                    f"{name}: {errno.errorcode[error.errno]} after {time.monotonic() - start:.1f} s"
                    + ", and the lock is held" * (name == "flock" and is_locked(writer))
                )
            if name == "flock":
                fcntl.flock(reader, fcntl.LOCK_UN)
    if failures:
        return f"calls failed during server pauses of {pause_seconds} s: {failures}"


run_test(test_pause)
