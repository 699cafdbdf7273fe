#!/usr/bin/env python3
"""Host A stores into a mapping of a program, and is paused beyond its lease. Host B then starts the
program. Expected: A's msync after the pause does not change the running program. With --control, A
saves its store before the pause.
"""
import mmap
import os
import subprocess
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.waiting import wait_or_fail


def test_resumed_mapping(cluster, is_control):
    first, second = cluster.start_hosts(2, ["--lease", "2s"])
    write_file(f"{second}/program", read_file("/bin/cat"))
    os.chmod(f"{second}/program", 0o755)
    has_stored, should_save = os.pipe(), os.pipe()

    # A process of its own, since the execve() of a child would close its descriptor.
    def store_and_save():
        mapping = mmap.mmap(os.open(f"{first}/program", os.O_RDWR), 0)
        mapping[15] = 1  # The padding of the ELF header.
        if is_control:
            mapping.flush()
        os.write(has_stored[1], b"x")
        os.read(should_save[0], 1)
        return int(get_errno_name(mapping.flush) is not None)

    writer_pid = cluster.start_child(store_and_save)
    os.read(has_stored[0], 1)
    cluster.pause_host(0)
    programs = []

    def start_program():
        programs.append(subprocess.Popen([f"{second}/program"], stdin=subprocess.PIPE))

    wait_or_fail(lambda: get_errno_name(start_program) is None, 40, "the start of the program")
    with programs[0]:
        content = read_file(f"{second}/program")
        cluster.resume_host(0)
        time.sleep(2)
        os.write(should_save[1], b"x")
        status = cluster.wait_for_child(writer_pid)
        if read_file(f"{second}/program") != content:
            return f"the running program has changed, and the success of msync is {status == 0}"


run_test(test_resumed_mapping, "tcp")
