#!/usr/bin/env python3
"""A program that was closed and published must run although its writer then stops.

A remote host writes `tool.tmp` with mode 0755, closes it, and renames it to `tool`. Its daemon is
paused as soon as rename() has returned. Another host then starts the program. With --control the
pause follows after 0.1 s. With --in-place there is no rename, and with --mapped the hosts map the
pool.
"""
import errno
import os
import signal
import subprocess
import sys
import time

from harness.library_cluster import run_test

PROGRAM = b"#!/bin/sh\nexit 0\n"
TEST_SECONDS = 40


def can_start_program(path):
    try:
        subprocess.run([path], check=True, timeout=30)
        return True
    except OSError as error:
        if error.errno != errno.ETXTBSY:
            raise
        return False


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    location = cluster.pool_path if "--mapped" in sys.argv else cluster.start_server()
    writer_mount = cluster.start_mount("writer", location)
    daemon = cluster.processes[-1]
    runner_mount = cluster.start_mount("runner", location)
    deadline, round_count = time.monotonic() + (10 if is_control else TEST_SECONDS), 0
    while time.monotonic() < deadline:
        round_count += 1
        path = f"{writer_mount}/tool{round_count}"
        output_path = path if "--in-place" in sys.argv else f"{path}.tmp"
        descriptor = os.open(output_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o755)
        os.write(descriptor, PROGRAM)
        os.close(descriptor)
        if output_path != path:
            os.rename(output_path, path)
        if is_control:
            time.sleep(0.1)
        daemon.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        if not any(can_start_program(f"{runner_mount}/tool{round_count}") for _ in range(4)):
            return (
                f"round {round_count}: the closed program gives ETXTBSY on another host for "
                f"{time.monotonic() - start_time:.0f} s"
            )
        daemon.send_signal(signal.SIGCONT)
        os.unlink(path)
    print(f"{round_count} rounds")
    return None


run_test(find_violation)
