#!/usr/bin/env python3
"""lseek() holds the inode's lock of a file that another host has extended, and link() waits for it
with the lock of the mount's root. The mount's first refresh needs the root's lock. Expected: both
calls succeed. With --control, the link is created in a subdirectory.
"""
import errno
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail


def seek_to_end(descriptor):
    try:
        assert os.lseek(descriptor, 0, os.SEEK_END) == 2
    except OSError as error:
        return error.errno


def link_file(descriptor, directory):
    os.link(f"/proc/self/fd/{descriptor}", "link", dst_dir_fd=directory)


def start_blocked_call(cluster, function, *arguments):
    pid = cluster.start_child(function, *arguments)
    wait_or_fail(
        lambda: read_file(f"/proc/{pid}/wchan").startswith((b"request_wait", b"fuse_", b"__fuse_")),
        30,
        f"the request of {function.__name__}()",
    )
    return pid


def test_link(cluster, is_control):
    first, second = cluster.start_hosts(2)
    os.mkdir(f"{second}/directory")
    write_file(f"{second}/file", b"x")
    descriptor = os.open(f"{first}/file", os.O_WRONLY)
    directory = os.open(f"{first}/directory" if is_control else first, os.O_PATH)
    cluster.pause_host(0)
    os.truncate(f"{second}/file", 2)
    seek_pid = start_blocked_call(cluster, seek_to_end, descriptor)
    link_pid = start_blocked_call(cluster, link_file, descriptor, directory)
    cluster.resume_host(0)
    status = cluster.wait_for_child(seek_pid)
    if cluster.wait_for_child(link_pid) != 0:
        raise SetupError("link() failed")
    if status != 0:
        return f"lseek() gives {errno.errorcode[status]}"


run_test(test_link)
