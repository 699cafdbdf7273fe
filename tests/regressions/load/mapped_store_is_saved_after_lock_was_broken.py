#!/usr/bin/env python3
"""Two hosts increment a counter under an exclusive flock on its file. The first is paused beyond
its lease while it holds the lock, so the lock is broken, and the second increments the counter 10
times. What the first then writes through that descriptor must be refused, so that no confirmed
increment is lost (P1). The first host stores through a mapping and calls msync; with --control, it
calls pwrite.
"""
import fcntl
import mmap
import os
import signal
import struct
import time

from harness.files import read_file, write_file
from harness.load_cluster import run_test
from harness.waiting import wait_or_fail

INCREMENT_COUNT = 10


def increment_counter(path, is_mapped, wait_in_critical_section=lambda: None):
    with open(path, "r+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        if is_mapped:
            with mmap.mmap(file.fileno(), 8) as mapping:
                value = struct.unpack("<Q", mapping[:])[0]
                wait_in_critical_section()
                mapping[:] = struct.pack("<Q", value + 1)
                mapping.flush()
        else:
            value = struct.unpack("<Q", os.pread(file.fileno(), 8, 0))[0]
            wait_in_critical_section()
            os.pwrite(file.fileno(), struct.pack("<Q", value + 1), 0)
        fcntl.flock(file, fcntl.LOCK_UN)


def test_counter(cluster, is_control):
    cluster.create_pool("--lease", "2s")
    first, second = cluster.start_host(), cluster.start_host()
    write_file(f"{first}/counter", bytes(8))

    def pause_whole_host():
        os.kill(cluster.daemons[first].pid, signal.SIGSTOP)
        os.kill(os.getpid(), signal.SIGSTOP)

    def run_first_host():
        try:
            increment_counter(f"{first}/counter", not is_control, pause_whole_host)
        except OSError as error:
            print(f"the first host's increment is refused: {error}", flush=True)
            os._exit(3)

    child_id = cluster.start_child(run_first_host)
    wait_or_fail(
        lambda: read_file(f"/proc/{child_id}/stat").rsplit(b")")[1].split()[0] == b"T",
        20, "paused lock holder", interval=0.02,
    )
    for _ in range(INCREMENT_COUNT):
        increment_counter(f"{second}/counter", not is_control)
    cluster.daemons[first].send_signal(signal.SIGCONT)
    time.sleep(1.5)
    os.kill(child_id, signal.SIGCONT)
    exit_status = cluster.wait_for_child(child_id)
    assert exit_status in (0, 3, -signal.SIGBUS), exit_status
    confirmed_count, value = (
        INCREMENT_COUNT + (exit_status == 0),
        struct.unpack("<Q", read_file(f"{second}/counter"))[0],
    )
    if value < confirmed_count:
        return f"{confirmed_count} increments were confirmed, and the counter is {value}; " + (
            "no call failed" if exit_status == 0 else "the refused store was saved"
        )


run_test(test_counter)
