#!/usr/bin/env python3
"""A directory that another host has locked is closed on a CPU whose queue has had no request.
Expected: the daemon does not use the mount afterwards, since a concurrent `umount` would get EBUSY.
The transport is io_uring if the kernel offers it. With --control, it is /dev/fuse.
"""
import fcntl
import os

from harness.files import read_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail
from submount_steps import expire_mount

PARAMETER_PATH = "/sys/module/fuse/parameters/enable_uring"


def has_kernel_lock(status):
    file_id = f"{os.major(status.st_dev):02x}:{os.minor(status.st_dev):02x}:{status.st_ino}"
    return f" {file_id} ".encode() in read_file("/proc/locks")


def test_close(cluster, is_control):
    has_uring = os.path.exists(PARAMETER_PATH) and read_file(PARAMETER_PATH).strip() == b"Y"
    cluster.arguments.transport = "uring" if has_uring and not is_control else "dev"
    cpus = sorted(os.sched_getaffinity(0))
    # The daemons inherit this CPU.
    os.sched_setaffinity(0, {cpus[0]})
    first, second = cluster.start_hosts(2)
    wait_or_fail(lambda: b"mounted" in read_file(f"{first}.log"), 30, "the start of all queues")
    fcntl.flock(os.open(second, os.O_RDONLY), fcntl.LOCK_EX)
    descriptor = os.open(first, os.O_RDONLY)
    status = os.fstat(descriptor)
    wait_or_fail(lambda: has_kernel_lock(status), 30, "the daemon's lock of the directory")
    cluster.pause_host(0)
    os.sched_setaffinity(0, {cpus[-1]})
    os.close(descriptor)
    if (error_name := expire_mount(first)) != "EAGAIN":
        raise SetupError(f"the first umount with MNT_EXPIRE gives {error_name}")
    cluster.resume_host(0)
    wait_or_fail(lambda: not has_kernel_lock(status), 30, "the daemon's close of the directory")
    if error_name := expire_mount(first):
        return f"the daemon has used the mount after the close: umount gives {error_name}"


run_test(test_close)
