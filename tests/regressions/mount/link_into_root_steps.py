"""lseek() holds the inode's lock of a file that another host has extended, and link() waits for it
with the lock of the mount's root.
"""
import errno
import os

from harness.files import read_file, write_file
from harness.mounts import drop_unused_entries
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


def check_seek_beside_link(cluster, is_control, should_drop_entries):
    first, second = cluster.start_hosts(2)
    os.statvfs(first)  # Returns once the daemon has looked up its hidden directory.
    if should_drop_entries:
        drop_unused_entries(first)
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
