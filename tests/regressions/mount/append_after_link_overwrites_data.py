#!/usr/bin/env python3
"""An append with RWF_APPEND goes to the true end of the file, also after this host has used
sendfile on the file and created a hard link to it. All calls are sequential. With --control, there
is no link.
"""
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test


def test_append(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for index in range(5):
        write_file(f"{first}/{index}", b"0000")
        descriptor = os.open(f"{first}/{index}", os.O_WRONLY)
        other_appender = os.open(f"{second}/{index}", os.O_WRONLY | os.O_APPEND)
        os.sendfile(os.memfd_create("output"), os.open(f"{first}/{index}", os.O_RDONLY), 0, 4)
        os.write(other_appender, b"1111")
        if not is_control:
            os.link(f"{first}/{index}", f"{first}/{index}.link")
        os.write(other_appender, b"2222")
        os.pwritev(descriptor, [b"3333"], 0, os.RWF_APPEND)
        content = read_file(f"{second}/{index}")
        if content != b"0000111122223333":
            return f"the content is {content}, expected b'0000111122223333'"


run_test(test_append)
