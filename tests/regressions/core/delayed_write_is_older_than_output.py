#!/usr/bin/env python3
"""A write that commits after another host's build must not be stamped before its output.

A remote host's link carries no traffic for 3 s, from the data of its pwrite() to `input` on. After
2 s another host reads the old content, writes `output`, and reads the old content once more. The
write therefore follows that of `output`. The reads use O_NOATIME, since a stored access time makes
the write start again. With --control the write is called after the outage.
"""
import os
import threading
import time

from harness.library_cluster import run_test
from harness.proxy import PausableProxy
from harness.verdict import SetupError


def read_file(path):
    with open(os.open(path, os.O_RDONLY | os.O_NOATIME), "rb") as file:
        return file.read()


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    url = cluster.start_server()
    proxy = PausableProxy(int(url.rsplit(":", 1)[1]))
    writer_mount = cluster.start_mount("writer", proxy.url)
    builder_mount = cluster.start_mount("builder", url)
    writer = os.open(f"{writer_mount}/input", os.O_WRONLY | os.O_CREAT)
    os.write(writer, b"version=old.")
    time.sleep(2)
    for index in range(5):
        for _ in range(3):
            os.pwrite(writer, b"old", 8)
        thread = threading.Thread(target=os.pwrite, args=(writer, b"new", 8))
        if is_control:
            proxy.is_forwarding.clear()
        else:
            proxy.pause_marker = b"version=new"
            thread.start()
        time.sleep(2)
        with open(f"{builder_mount}/output", "wb") as output:
            output.write(read_file(f"{builder_mount}/input"))
        time.sleep(1)
        content_after_build = read_file(f"{builder_mount}/input")
        proxy.is_forwarding.set()
        if is_control:
            thread.start()
        thread.join(20)
        time.sleep(1)
        new_content = read_file(f"{builder_mount}/input")
        if (content_after_build, new_content) != (b"version=old.", b"version=new."):
            raise SetupError("the write did not take effect after the build")
        input_time, output_time = (
            os.stat(f"{builder_mount}/{name}").st_mtime_ns for name in ("input", "output")
        )
        if input_time <= output_time:
            return (
                f"round {index + 1}: input changed at least 1 s after output was built from its "
                f"old content, but its time is {(output_time - input_time) / 1e9:.2f} s earlier"
            )
    return None


run_test(find_violation)
