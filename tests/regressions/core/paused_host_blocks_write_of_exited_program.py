#!/usr/bin/env python3
"""A program that has exited must be writable although its host then stops.

A remote host runs a program, and its daemon is paused as soon as waitpid() has returned. Another
host then overwrites the program, as `cp` does. With --control the pause follows after 0.3 s. With
--mapped the hosts map the pool.
"""
import errno
import os
import shutil
import signal
import subprocess
import sys
import time

from harness.library_cluster import run_test

TEST_SECONDS = 20
WRITE_ATTEMPT_COUNT = 5


def can_overwrite_program(path):
    try:
        shutil.copyfile(shutil.which("false"), path)
        return True
    except OSError as error:
        if error.errno != errno.ETXTBSY:
            raise
        return False


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    location = cluster.pool_path if "--mapped" in sys.argv else cluster.start_server()
    runner_mount = cluster.start_mount("runner", location)
    daemon = cluster.processes[-1]
    writer_mount = cluster.start_mount("writer", location)
    deadline, round_count = time.monotonic() + (10 if is_control else TEST_SECONDS), 0
    while time.monotonic() < deadline:
        round_count += 1
        path = shutil.copy(shutil.which("true"), f"{writer_mount}/tool{round_count}")
        subprocess.run([f"{runner_mount}/tool{round_count}"], check=True)
        if is_control:
            time.sleep(0.3)
        daemon.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        if not any(can_overwrite_program(path) for _ in range(WRITE_ATTEMPT_COUNT)):
            return (
                f"round {round_count}: writing the exited program gives ETXTBSY on another host "
                f"for {time.monotonic() - start_time:.0f} s"
            )
        daemon.send_signal(signal.SIGCONT)
        os.unlink(path)
    print(f"{round_count} rounds")
    return None


run_test(find_violation)
