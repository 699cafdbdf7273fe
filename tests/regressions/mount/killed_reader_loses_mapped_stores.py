#!/usr/bin/env python3
"""A server pause below --reconnect-timeout must lose no mapped store, even if another process that
reads the file is killed during the pause. With --control, the reader is not killed."""
import mmap
import os
import signal
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test


def test_killed_reader(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/file", bytes(8192))

    def read_after_delay():
        descriptor = os.open(f"{first}/file", os.O_RDONLY)
        time.sleep(1.5)
        os.pread(descriptor, 10, 0)

    reader_pid = cluster.start_child(read_after_delay)
    time.sleep(0.5)
    descriptor = os.open(f"{first}/file", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 8192)
    mapping[:5] = b"hello"
    cluster.server.send_signal(signal.SIGSTOP)
    time.sleep(1.6)
    if not is_control:
        os.kill(reader_pid, signal.SIGKILL)
    time.sleep(2)
    cluster.server.send_signal(signal.SIGCONT)
    cluster.wait_for_child(reader_pid)
    results = []
    for _ in range(2):
        try:
            mapping.flush()
            results.append("success")
        except OSError as error:
            results.append(error.strerror)
    mapping.close()
    os.close(descriptor)
    content = read_file(f"{second}/file")[:5]
    if content != b"hello":
        return f"content is {content}, expected b'hello'; msync results: {results}"


run_test(test_killed_reader, "tcp")
