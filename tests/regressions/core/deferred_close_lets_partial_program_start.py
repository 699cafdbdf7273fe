#!/usr/bin/env python3
"""A paused host that has closed nothing since its last write must block a program
(docs/guide/mount.md).

A host's link carries no traffic for 7 s. Meanwhile a process closes a duplicate of its descriptor,
as a child's exec() does, and then writes again. A second after that write has succeeded, the host
is paused, and another host starts the program. With --control there is no outage.
"""
import errno
import os
import signal
import subprocess
import threading
import time

from harness.library_cluster import run_test
from harness.proxy import PausableProxy


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    url = cluster.start_server()
    proxy = PausableProxy(int(url.rsplit(":", 1)[1]))
    writer_mount = cluster.start_mount("writer", proxy.url)
    daemon = cluster.processes[-1]
    runner_mount = cluster.start_mount("runner", url)
    for index in range(2):
        # The runner starts first, since its exec() would close a duplicate of `descriptor`.
        runner = subprocess.Popen(
            ["sh", "-c", 'read line; exec "$0"', f"{runner_mount}/tool{index}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env={**os.environ, "LC_ALL": "C"},
        )
        cluster.processes.append(runner)
        descriptor = os.open(f"{writer_mount}/tool{index}", os.O_WRONLY | os.O_CREAT, 0o755)
        os.write(descriptor, b"#!/bin/sh\n")
        if not is_control:
            proxy.is_forwarding.clear()
            threading.Timer(7, proxy.is_forwarding.set).start()
        os.close(os.dup(descriptor))
        os.write(descriptor, b"echo partial\n")
        time.sleep(1)
        daemon.send_signal(signal.SIGSTOP)
        output, _ = runner.communicate("\n", timeout=30)
        daemon.send_signal(signal.SIGCONT)
        os.close(descriptor)
        if os.strerror(errno.ETXTBSY) not in output:
            return f"execve() gives no ETXTBSY, and the half-written program prints {output!r}"
    return None


run_test(find_violation)
