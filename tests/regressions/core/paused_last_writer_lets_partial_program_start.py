#!/usr/bin/env python3
"""A paused host that made a program's latest change must keep it from starting
(docs/guide/mount.md).

A host writes the first line of a program and keeps its descriptor. Another host rewrites and
closes the file. The first host then truncates it, writes a part of the new content, closes no
descriptor, and is paused. A third host starts the program. With --control no other host writes.
"""
import errno
import os
import signal
import subprocess
import time

from harness.library_cluster import run_test


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    writer_mount = cluster.start_mount("writer", cluster.pool_path)
    daemon = cluster.processes[-1]
    other_mount = cluster.start_mount("other", cluster.pool_path)
    runner_mount = cluster.start_mount("runner", cluster.pool_path)
    # The runner starts first, since its exec() would close a duplicate of `descriptor`.
    runner = subprocess.Popen(
        ["sh", "-c", 'read line; exec "$0"', f"{runner_mount}/tool"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env={**os.environ, "LC_ALL": "C"},
    )
    cluster.processes.append(runner)
    descriptor = os.open(f"{writer_mount}/tool", os.O_WRONLY | os.O_CREAT, 0o755)
    os.write(descriptor, b"#!/bin/sh\n")
    if not is_control:
        with open(f"{other_mount}/tool", "w") as output:
            output.write("#!/bin/sh\necho complete\n")
    time.sleep(0.5)
    os.ftruncate(descriptor, 0)
    os.pwrite(descriptor, b"#!/bin/sh\necho partial\n", 0)
    daemon.send_signal(signal.SIGSTOP)
    output, _ = runner.communicate("\n", timeout=30)
    daemon.send_signal(signal.SIGCONT)
    os.close(descriptor)
    if os.strerror(errno.ETXTBSY) in output:
        return None
    return f"execve() gives no ETXTBSY, and the half-written program prints {output!r}"


run_test(find_violation)
