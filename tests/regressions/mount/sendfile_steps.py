"""Copies a file with sendfile() beside a stat() loop, while another host appends to it."""
import os
import time

from harness.files import write_file
from harness.workloads import append_records, poll_status


def append_locally(path):
    while True:
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        for _ in range(20):
            os.write(descriptor, b"y" * 10)
            time.sleep(0.0005)
        os.close(descriptor)


def find_zeros_in_copies(cluster, open_flags, has_local_appender, max_copy_count):
    first, second = cluster.start_hosts(2)
    path = f"{first}/log"
    write_file(path, b"")
    cluster.start_child(append_records, f"{second}/log")
    cluster.start_child(poll_status, path)
    if has_local_appender:
        cluster.start_child(append_locally, path)
    output = os.memfd_create("copy")
    deadline, copy_count = time.monotonic() + 25, 0
    while time.monotonic() < deadline and copy_count < max_copy_count:
        source = os.open(path, open_flags)
        os.lseek(output, 0, os.SEEK_SET)
        while os.sendfile(output, source, None, 1 << 20):
            pass
        os.close(source)
        content, copy_count = os.pread(output, os.lseek(output, 0, os.SEEK_CUR), 0), copy_count + 1
        if 0 in content:
            return (
                f"copy {copy_count} has {content.count(0)} zero bytes from offset"
                f" {content.index(0)}, of {len(content)} bytes"
            )
