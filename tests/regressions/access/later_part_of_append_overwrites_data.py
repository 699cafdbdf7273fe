#!/usr/bin/env python3
"""One host has an empty file open, and the other writes 4 MiB. A process that the daemon may not
trace appends 2 MiB on the first host, with AIO and RWF_APPEND. The daemon's thread that has read
the first WRITE is then stopped for a second, as if it got no CPU. The 4 MiB must stay, and a
positioned write must succeed if it is repeated (MNT5). With --control, no thread stops.
"""
import ctypes
import glob
import os
import struct
import time

from access_harness import (
    Cluster,
    check_call_result,
    get_outcome,
    libc,
    read_file,
    run_test,
    switch_user,
    wait_until,
    write_file,
)
from untraceable_harness import DAEMON_ID, JOB_ID, start_hosts

MIB, RWF_APPEND, WAIT_ALL = 1 << 20, 0x10, 0x40000000
PTRACE_GETREGS, PTRACE_DETACH, PTRACE_SYSCALL = 12, 17, 24
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
OLD_CONTENT, NEW_CONTENT = b"o" * 4 * MIB, b"n" * 2 * MIB


def call_kernel(number, *arguments):
    return check_call_result(libc.syscall(number, *map(ctypes.c_long, arguments)))


def call_ptrace(request, thread_id, data=0):
    call_kernel(101, request, thread_id, 0, data)


def write_with_aio(descriptor, offset, flags):
    """Returns the size or the negative errno."""
    context, buffer = ctypes.c_long(), ctypes.create_string_buffer(NEW_CONTENT)
    call_kernel(206, 1, ctypes.addressof(context))
    fields = (flags, 1, descriptor, ctypes.addressof(buffer), len(NEW_CONTENT), offset)
    block = ctypes.create_string_buffer(struct.pack("12xIH2xIQQq16x", *fields))
    pointer, event = ctypes.c_long(ctypes.addressof(block)), (ctypes.c_long * 4)()
    call_kernel(209, context.value, 1, ctypes.addressof(pointer))
    call_kernel(208, context.value, 1, 1, ctypes.addressof(event), 0)
    return event[2]


def start_job(function):
    if (pid := os.fork()) == 0:
        try:
            switch_user(JOB_ID)
            os._exit(function())
        finally:
            os._exit(2)
    return pid


def list_request_threads(pid):
    """Returns all request threads once they sleep. The first is in a read() of /dev/fuse."""
    while True:
        calls = {
            int(os.path.basename(task)): read_file(f"{task}/syscall").split()[0]
            for task in glob.glob(f"/proc/{pid}/task/*")
            if get_outcome(lambda: read_file(f"{task}/comm")) == b"fuse-device\n"
        }
        if b"running" not in calls.values() and b"0" in calls.values():
            return sorted(calls, key=calls.get)


def run_until_large_read(thread_id):
    registers, result_index, number_index = (ctypes.c_long * 27)(), 10, 15
    while registers[number_index] != 0 or registers[result_index] < MIB // 2:
        call_ptrace(PTRACE_SYSCALL, thread_id)
        os.waitpid(thread_id, WAIT_ALL)
        call_ptrace(PTRACE_GETREGS, thread_id, ctypes.addressof(registers))


def open_outdated_file(first, second, name):
    descriptor = os.open(f"{first.path}/{name}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    write_file(f"{second.path}/{name}", OLD_CONTENT)
    return descriptor


def check_append(first, second, is_control):
    descriptor = open_outdated_file(first, second, "appended")
    thread_ids = [] if is_control else list_request_threads(first.process.pid)
    for thread_id in thread_ids:
        call_ptrace(PTRACE_SEIZE, thread_id, 1)  # PTRACE_O_TRACESYSGOOD
        call_ptrace(PTRACE_INTERRUPT, thread_id)
        os.waitpid(thread_id, WAIT_ALL)
    pid = start_job(lambda: int(write_with_aio(descriptor, 0, RWF_APPEND) > 0))
    if thread_ids:
        run_until_large_read(thread_ids[0])
        for thread_id in thread_ids[1:]:
            call_ptrace(PTRACE_DETACH, thread_id)
        time.sleep(1)
        call_ptrace(PTRACE_DETACH, thread_ids[0])
    is_appended = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 1
    content = read_file(f"{second.path}/appended")
    if content == OLD_CONTENT + (NEW_CONTENT if is_appended else b""):
        return []
    lost_size = len(OLD_CONTENT) - content.count(b"o")
    return [f"the file has {len(content)} bytes, and has lost {lost_size}; {is_appended=}"]


def check_positioned_write(first, second):
    descriptor = open_outdated_file(first, second, "positioned")

    def write_with_retry():
        return int(not wait_until(lambda: write_with_aio(descriptor, 2 * MIB, 0) > 0, 20))

    status = os.waitpid(start_job(write_with_retry), 0)[1]
    content = read_file(f"{second.path}/positioned")
    if status == 0 and content == b"o" * 2 * MIB + NEW_CONTENT:
        return []
    return ["the positioned write has failed for 20 s, or has left other content"]


def test_append(binary, is_control):
    with Cluster(binary, is_remote=True) as cluster:
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        cluster.use_daemon_user(DAEMON_ID)
        first, second = start_hosts(cluster)
        return check_append(first, second, is_control) + check_positioned_write(first, second)


run_test(test_append)
