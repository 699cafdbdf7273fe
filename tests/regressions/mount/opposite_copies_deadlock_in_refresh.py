#!/usr/bin/env python3
"""Another host truncates two mapped files. Two processes then call copy_file_range between them in
opposite directions, which a server pause of 0.5 s makes overlap. No copy may take 10 s. With
--variant same, each copies within one file, with no pause. With --control, nothing is truncated.
"""
import mmap
import os
import signal
import time

from harness.files import write_file
from harness.mount_cluster import run_test


def copy_content(source, target):
    os.copy_file_range(source, target, 30000, 0, 30001)


def test_copies(cluster, is_control):
    first, second = cluster.start_hosts(2)
    descriptors, mappings = [], []
    for index in range(2):
        write_file(f"{first}/{index}", b"a" * 30001)
        descriptors.append(os.open(f"{first}/{index}", os.O_RDWR))
        mappings.append(mmap.mmap(descriptors[index], 4096))
        mappings[index][0] = 1
        mappings[index].flush()
    for index in range(0 if is_control else 2):
        os.truncate(f"{second}/{index}", 20000)
    is_same_file = cluster.arguments.variant == "same"
    should_pause = cluster.server and not is_same_file
    if should_pause:
        cluster.server.send_signal(signal.SIGSTOP)
    targets = descriptors if is_same_file else descriptors[::-1]
    pids = [cluster.start_child(copy_content, *pair) for pair in zip(descriptors, targets)]
    if should_pause:
        time.sleep(0.5)
        cluster.server.send_signal(signal.SIGCONT)
    deadline = time.monotonic() + 10
    while not all(os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) for pid in pids):
        if time.monotonic() > deadline:
            return "copy_file_range of 30,000 bytes did not return within 10 s"
        time.sleep(0.1)
    if any(cluster.wait_for_child(pid) for pid in pids):
        return "copy_file_range failed"


run_test(test_copies, "tcp")
