#!/usr/bin/env python3
"""A descriptor that was opened before `chmod +x` keeps other hosts from starting the file once it
has written to it, and cannot change a program that another host runs. With --control, the file has
an execute bit at the open.
"""
import os
import subprocess

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.waiting import wait_or_fail

CHANGES = {
    "write": lambda descriptor: os.write(descriptor, b"x"),
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 1),
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 1 << 20, 1),
    "copy_file_range": lambda descriptor: os.copy_file_range(descriptor, descriptor, 1, 1, 0),
}


def check_start(first, second, mode, is_write_first):
    name, content = f"start{is_write_first}", read_file("/bin/true")
    write_file(f"{second}/{name}", content)
    os.chmod(f"{second}/{name}", mode)
    descriptor = os.open(f"{first}/{name}", os.O_WRONLY)
    steps = [lambda: os.write(descriptor, content), lambda: os.chmod(f"{first}/{name}", 0o755)]
    for step in steps if is_write_first else reversed(steps):
        step()
    error = get_errno_name(subprocess.run, [f"{second}/{name}"])
    os.close(descriptor)
    wait_or_fail(lambda: not get_errno_name(subprocess.run, [f"{second}/{name}"]), 30, "a run")
    if error != "ETXTBSY":
        yield f"execve gave {error} with is_write_first={is_write_first}"


def check_change(first, second, mode, name):
    content = read_file("/bin/cat")
    write_file(f"{first}/{name}", content)
    os.chmod(f"{second}/{name}", mode)
    descriptor = os.open(f"{first}/{name}", os.O_RDWR)
    os.chmod(f"{second}/{name}", 0o755)
    with subprocess.Popen([f"{second}/{name}"], stdin=subprocess.PIPE):
        error = get_errno_name(CHANGES[name], descriptor)
        if error != "ETXTBSY" or read_file(f"{second}/{name}") != content:
            yield f"{name} of a running program gave {error}, or changed it"
    wait_or_fail(
        lambda: not get_errno_name(CHANGES[name], descriptor), 30, f"{name} after the exit"
    )


def test_earlier_writer(cluster, is_control):
    arguments = (*cluster.start_hosts(2), 0o755 if is_control else 0o644)
    checks = [check_start(*arguments, is_write_first) for is_write_first in (True, False)]
    checks += [check_change(*arguments, name) for name in CHANGES]
    return "; ".join(failure for check in checks for failure in check)


run_test(test_earlier_writer)
