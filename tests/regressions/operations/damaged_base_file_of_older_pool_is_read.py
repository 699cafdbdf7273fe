#!/usr/bin/env python3
"""A flipped bit in a base file must give an error, also in a pool that version 1.1 has made and
that `poolfs upgrade` has seen. With --control, no bit is flipped."""
import errno
import mmap
import os
import subprocess

from harness.files import read_file
from harness.operator_cluster import run_test

ARCHIVE = os.path.join(os.path.dirname(__file__), "../../format/version2.mapped.tar.gz")
CONTENT = "".join(f"{number}\n" for number in range(1, 1001)).encode()


def check_behaviour(fixture):
    subprocess.run(["tar", "-xzf", ARCHIVE, "-C", fixture.directory], check=True)
    pool = fixture.get_path("pool")
    fixture.run_command("upgrade", pool)
    with open(pool, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        # All four files of the base image have this content.
        for _ in range(0 if fixture.is_control else 4):
            memory[memory.find(CONTENT)] ^= 1
    path = fixture.mount_pool(pool) + "/base/kept"
    try:
        if read_file(path) != CONTENT:
            return "read has returned wrong bytes without an error"
    except OSError as error:
        assert error.errno == errno.EIO and not fixture.is_control


run_test(check_behaviour)
