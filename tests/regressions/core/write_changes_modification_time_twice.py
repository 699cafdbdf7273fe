#!/usr/bin/env python3
"""One write must give a file one modification time (P2).

A remote host's link gets a delay of 0.6 s in each direction. Another host reads the content and the
time of its write, and then writes `output`. After the write has returned, `input` must keep that
time, and be older than `output`. With --control the link has no delay.
"""
import os
import threading
import time

from harness.library_cluster import run_test
from harness.proxy import DelayProxy
from harness.verdict import SetupError
from harness.waiting import wait_until


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    url = cluster.start_server()
    proxy = DelayProxy(int(url.rsplit(":", 1)[1]))
    writer_mount = cluster.start_mount("writer", proxy.url)
    reader_mount = cluster.start_mount("reader", url)
    writer = os.open(f"{writer_mount}/input", os.O_WRONLY | os.O_CREAT)
    reader = os.open(f"{reader_mount}/input", os.O_RDONLY | os.O_NOATIME)
    time.sleep(2)
    observed_count = 0
    for index in range(4):
        content = b"new%d" % index
        for _ in range(3):
            os.pwrite(writer, b"old.", 0)
        thread = threading.Thread(target=os.pwrite, args=(writer, content, 0))
        proxy.delay_seconds = 0 if is_control else 0.6
        thread.start()
        is_observed = wait_until(lambda: os.pread(reader, 4, 0) == content, 10)
        first_time = os.fstat(reader).st_mtime_ns
        with open(f"{reader_mount}/output", "wb") as output:
            output.write(content)
        thread.join(20)
        proxy.delay_seconds = 0
        time.sleep(1)
        observed_count += is_observed
        second_time = os.fstat(reader).st_mtime_ns
        if is_observed and second_time != first_time:
            lead = second_time - os.stat(f"{reader_mount}/output").st_mtime_ns
            return (
                f"the time of one write moves by {(second_time - first_time) / 1e9:.2f} s, and is "
                f"{lead / 1e9:.2f} s later than that of the output that was made from it"
            )
    if observed_count == 0:
        raise SetupError("no write was visible")
    return None


run_test(find_violation)
