#!/usr/bin/env python3
"""Bytes that a successful read has put into a shared mapping are in the file after a successful
msync, also if another process maps that file meanwhile. The input is on a second mount, whose
daemon is paused during the read. With --control, no other process maps the file.
"""
import mmap
import os
import signal
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test

SIZE = 8 * mmap.PAGESIZE


def map_file_during_read(path, input_daemon_pid, is_control):
    time.sleep(0.5)
    if not is_control:
        with open(path, "rb") as file:
            mmap.mmap(file.fileno(), SIZE, prot=mmap.PROT_READ).close()
    os.kill(input_daemon_pid, signal.SIGCONT)


def test_direct_read(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{second}/input", b"n" * SIZE)
    write_file(f"{first}/output", b"o" * SIZE)
    input_descriptor = os.open(f"{second}/input", os.O_RDONLY)
    with open(f"{first}/output", "r+b") as output, mmap.mmap(output.fileno(), SIZE) as mapping:
        cluster.daemons[1].send_signal(signal.SIGSTOP)
        child = cluster.start_child(
            map_file_during_read, output.name, cluster.daemons[1].pid, is_control
        )
        try:
            byte_count = os.preadv(input_descriptor, [mapping], 0)
            cluster.wait_for_child(child)
            mapping.flush()
        except OSError as error:
            print(f"the failure was reported: {error}")
            return None
    lost_count = read_file(f"{second}/output")[:byte_count].count(b"o")
    if lost_count:
        return f"read returned {byte_count} and msync succeeded, but {lost_count} bytes are old"


run_test(test_direct_read)
