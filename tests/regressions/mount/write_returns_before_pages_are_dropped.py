#!/usr/bin/env python3
"""The daemon's thread that drops cached pages gets no CPU for 4 s, while a process writes to a
mapped page. Expected: the write returns only after that, since a concurrent fault may have read the
old bytes again. With --control, the thread runs.
"""
import ctypes
import glob
import os

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError
from handover_steps import map_file, wait_for_exit

libc = ctypes.CDLL(None, use_errno=True)
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL = 17, 0x4206, 0x4207, 0x40000000


def trace_thread(request, thread_id):
    if libc.ptrace(request, thread_id, None, None) != 0:
        raise SetupError(f"ptrace request {request} failed with errno {ctypes.get_errno()}")


def find_thread(pid, name):
    for path in glob.glob(f"/proc/{pid}/task/*/comm"):
        try:
            if read_file(path).strip() == name:
                return int(path.split("/")[4])
        except (FileNotFoundError, ProcessLookupError):
            continue
    raise SetupError(f"process {pid} has no thread {name}")


def test_write(cluster, is_control):
    (mount,) = cluster.start_hosts(1)
    write_file(f"{mount}/file", b"old")
    mapping = map_file(f"{mount}/file")
    descriptor = os.open(f"{mount}/file", os.O_WRONLY)
    if mapping[:] != b"old":
        raise SetupError(f"the mapping has {mapping[:]}")
    thread_id = find_thread(cluster.daemons[0].pid, b"fuse-invalidate")
    if not is_control:
        trace_thread(PTRACE_SEIZE, thread_id)
        trace_thread(PTRACE_INTERRUPT, thread_id)
        os.waitpid(thread_id, WAIT_ALL)
    pid = cluster.start_child(os.pwrite, descriptor, b"new", 0)
    if not is_control:
        status = wait_for_exit(cluster, pid, 4)
        trace_thread(PTRACE_DETACH, thread_id)
        if status is not None:
            return "the write has returned before the daemon dropped its page"
    if (size := wait_for_exit(cluster, pid, 30)) != 3 or mapping[:] != b"new":
        return f"the write has returned {size}, and the mapping has {mapping[:]}"


run_test(test_write)
