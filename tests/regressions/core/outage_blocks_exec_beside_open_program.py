#!/usr/bin/env python3
"""The start of a local program must not wait for a memory server
(docs/operations/memory-server.md).

A process has written to an executable file of the mount, and still has it open with O_CLOEXEC.
The server is paused, and the process runs `true`, which uses no file of the pool. With --control
the file has no execute bit.
"""
import os
import signal
import subprocess
import threading
import time

from harness.library_cluster import run_test

MAX_SECONDS = 0.5


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    mount = cluster.start_mount("writer", cluster.start_server())
    descriptor = os.open(f"{mount}/tool", os.O_WRONLY | os.O_CREAT, 0o644 if is_control else 0o755)
    os.write(descriptor, b"#!/bin/sh\n")
    cluster.server.send_signal(signal.SIGSTOP)
    threading.Timer(25, cluster.server.send_signal, [signal.SIGCONT]).start()
    durations = []
    for _ in range(3):
        start_time = time.monotonic()
        subprocess.run(["true"], check=True)
        durations.append(round(time.monotonic() - start_time, 2))
    cluster.server.send_signal(signal.SIGCONT)
    os.close(descriptor)
    return f"three runs of `true` take {durations} s" if max(durations) > MAX_SECONDS else None


run_test(find_violation)
