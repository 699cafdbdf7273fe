#!/usr/bin/env python3
"""A program that another host has open for writing gives ETXTBSY, as on a local file system. With
--control, the writer is on the same host.
"""
import errno
import os
import subprocess

from harness.files import read_file
from harness.mount_cluster import run_test


def test_execution(cluster, is_control):
    first, second = cluster.start_hosts(2)
    program = read_file("/bin/true")
    descriptor = os.open(f"{first}/program", os.O_WRONLY | os.O_CREAT, 0o755)
    os.write(descriptor, program[: len(program) // 2])
    try:
        status = subprocess.run(
            [f"{first if is_control else second}/program"], timeout=20
        ).returncode
    except OSError as error:
        return None if error.errno == errno.ETXTBSY else f"execve gave {error}"
    return f"the half-written program was started, and ended with {status}"


run_test(test_execution)
