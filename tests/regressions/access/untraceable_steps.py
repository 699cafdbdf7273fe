"""Runs cases in a process that the daemons of two hosts may not trace.

The daemons run as user 65534 with --allow-other and CAP_DAC_READ_SEARCH, as
docs/guide/installation.md describes, and the cases as user 2001. A daemon that asks for
CAP_SYS_PTRACE gets it. With --control the daemons' own user runs the cases. With --same-user it
does so on mounts without options, which shows the bugs if kernel.yama.ptrace_scope is 1, as on
Ubuntu.
"""
import ctypes
import glob
import os
import struct
import sys
import time

from harness.access_cluster import AccessCluster
from harness.files import read_file, write_file
from harness.system_calls import check_call_result, get_outcome, libc
from harness.users import run_as_user, switch_user
from harness.verdict import SetupError

DAEMON_ID, JOB_ID, ROUND_COUNT = 65534, 2001, 5
MIB, RWF_APPEND, WAIT_ALL = 1 << 20, 0x10, 0x40000000
PTRACE_GETREGS, PTRACE_DETACH, PTRACE_SYSCALL = 12, 17, 24
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
OLD_CONTENT, NEW_CONTENT = b"o" * 4 * MIB, b"n" * 2 * MIB


def start_hosts(cluster):
    if "--same-user" in sys.argv:
        return [cluster.start_host(has_listener=False) for _ in range(2)]
    for capability in ("dac_read_search", "dac_read_search,+sys_ptrace"):
        try:
            options = {"has_listener": False, "capability": capability}
            return [cluster.start_host("--allow-other", **options) for _ in range(2)]
        except SetupError as error:
            if "CAP_SYS_PTRACE" not in str(error) or "sys_ptrace" in capability:
                raise


def check_cases(cases, binary, is_control):
    uid = DAEMON_ID if is_control or "--same-user" in sys.argv else JOB_ID
    with AccessCluster(binary) as cluster:
        root_host = cluster.start_host(has_listener=False)
        os.chmod(root_host.path, 0o777)
        cluster.stop_host(root_host)
        cluster.use_daemon_user(DAEMON_ID)
        hosts = start_hosts(cluster)
        violations = []
        for case, expected in cases:
            results = [
                run_as_user(
                    uid, lambda: case(*(f"{host.path}/{case.__name__}{index}" for host in hosts))
                )
                for index in range(ROUND_COUNT)
            ]
            if failures := [result for result in results if result != expected]:
                violations.append(
                    f"{case.__name__} gives {failures[0]} in {len(failures)} of"
                    f" {ROUND_COUNT} rounds"
                )
        return violations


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


def open_outdated_file(first, second, name, flags=0):
    descriptor = os.open(f"{first.path}/{name}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT | flags)
    write_file(f"{second.path}/{name}", OLD_CONTENT)
    return descriptor


def append_with_stopped_thread(first, second, is_control, stop_seconds, open_flags=0):
    """Stops the thread that has read the first part of an append, unless `is_control`. Returns
    whether the append has succeeded, and the content."""
    descriptor = open_outdated_file(first, second, "appended", open_flags)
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
        time.sleep(stop_seconds)
        call_ptrace(PTRACE_DETACH, thread_ids[0])
    is_appended = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 1
    return is_appended, read_file(f"{second.path}/appended")
