#!/usr/bin/env python3
"""A server's pause must not let a program start whose writer's host runs (docs/guide/mount.md).

A process writes a part of a program, runs a child process, and keeps its descriptor open. The
memory server is paused for 3 s, while another host starts the program. No host is paused or cut
off. With --control the server is not paused.
"""
import errno
import os
import signal
import subprocess
import threading
import time

from harness.library_cluster import run_test


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    url = cluster.start_server()
    writer_mount = cluster.start_mount("writer", url)
    runner_mount = cluster.start_mount("runner", url)
    for index in range(8):
        descriptor = os.open(f"{writer_mount}/tool{index}", os.O_WRONLY | os.O_CREAT, 0o755)
        os.write(descriptor, b"#!/bin/sh\necho partial\nsleep 3\n")
        subprocess.run(["true"], check=True)
        pause_seconds = (3, 6)[index % 2]
        if not is_control:
            threading.Timer(0.1, cluster.server.send_signal, [signal.SIGSTOP]).start()
            threading.Timer(pause_seconds, cluster.server.send_signal, [signal.SIGCONT]).start()
        try:
            output = subprocess.check_output([f"{runner_mount}/tool{index}"], timeout=30)
            return (
                f"round {index + 1}: after a server pause of {pause_seconds} s, execve() gives no "
                f"ETXTBSY, and the half-written program prints {output!r}"
            )
        except OSError as error:
            if error.errno != errno.ETXTBSY:
                raise
        finally:
            os.close(descriptor)
        time.sleep(0.5)
    return None


run_test(find_violation)
