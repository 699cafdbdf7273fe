#!/usr/bin/env python3
"""One process locks and unlocks a file that nobody else uses (--variant list: lists a directory).
Meanwhile its host opens, closes and unlinks unrelated files, which another host links and appends
to. No call may take 10 s. With --control, the other host does not append.
"""
import fcntl
import mmap
import os
import struct
import time

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def cycle_files(first, second):
    for index in range(10**4):
        name = f"work/{os.getpid()}-{index}"
        descriptor = os.open(f"{first}/{name}", os.O_RDONLY | os.O_CREAT, 0o644)
        os.link(f"{second}/{name}", f"{second}/{name}.saved")
        yield f"{second}/{name}"
        os.close(descriptor)
        os.unlink(f"{first}/{name}")


def test_unrelated_lock(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for name in ("work", "empty"):
        os.mkdir(f"{first}/{name}")
    progress = mmap.mmap(-1, 8)
    progress[:] = struct.pack("d", time.monotonic())

    def append_to_files():
        for path in cycle_files(first, second):
            with open(path, "ab") as file:
                file.write(b"" if is_control else b"x")

    def call_repeatedly():
        descriptor = os.open(f"{first}/lock", os.O_RDWR | os.O_CREAT, 0o644)
        for _ in range(10**7):
            start_time = time.monotonic()
            progress[:] = struct.pack("d", start_time)
            if cluster.arguments.variant == "list":
                error = get_errno_name(os.listdir, f"{first}/empty")
            else:
                error = get_errno_name(fcntl.flock, descriptor, fcntl.LOCK_EX)
                fcntl.flock(descriptor, fcntl.LOCK_UN)
            if error or time.monotonic() > start_time + 10:
                print(f"result {error} after {time.monotonic() - start_time:.1f} s")
                return 1

    caller_pid = cluster.start_child(call_repeatedly)
    pids = [cluster.start_child(append_to_files) for _ in range(3)]
    for _ in range(150):
        time.sleep(0.2)
        if time.monotonic() > struct.unpack("d", progress[:])[0] + 10:
            if cluster.arguments.verbose:
                for pid in pids:
                    cluster.kill_child(pid)
                cluster.wait_for_child(caller_pid)
            return "an uncontended flock or a listing failed, or did not return within 10 s"


run_test(test_unrelated_lock)
