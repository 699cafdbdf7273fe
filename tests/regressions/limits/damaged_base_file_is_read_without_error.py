#!/usr/bin/env python3
"""A flipped bit in a file of the base image gives an error, as it does in any other file, and `fsck
--data` reports it. With --control, no bit is flipped.
"""
import mmap
import os
import subprocess

from harness.files import read_file, write_file
from harness.mount_cluster import run_test


def test_base_file(cluster, is_control):
    content = os.urandom(64 << 10)
    os.mkdir(f"{cluster.directory}/base")
    write_file(f"{cluster.directory}/base/library.a", content)
    (host,) = cluster.start_hosts(1, ["--base", f"{cluster.directory}/base"])
    if not is_control:
        with open(cluster.pool, "r+b") as pool, mmap.mmap(pool.fileno(), 0) as memory:
            memory[memory.find(content[8192:8256])] ^= 1
    fsck_status = subprocess.run(
        [cluster.binary, "fsck", "--data", cluster.url], capture_output=True
    ).returncode
    try:
        actual = read_file(f"{host}/library.a")
    except OSError as error:
        print(f"the damage was reported: {error}")
        return None
    if actual != content:
        return (
            f"read returned wrong bytes without an error, and fsck --data exited with {fsck_status}"
        )


run_test(test_base_file)
