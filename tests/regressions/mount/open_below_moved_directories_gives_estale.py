#!/usr/bin/env python3
"""open() of an existing file succeeds after another host has moved several of its directories.

Another process of the opening host moves an unrelated file between two directories, which makes
the kernel refuse to move an entry. With --control that process is left out.
"""
import os
import random
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def test(cluster, is_control):
    reader, mover = cluster.start_hosts(2)
    names = ["d0", "d1", "d2"]
    for name in ("left", "right", *names):
        os.mkdir(f"{mover}/{name}")
        write_file(f"{mover}/{name}/file", b"")

    def move_unrelated_file():
        while True:
            os.rename(f"{reader}/left/file", f"{reader}/right/file")
            os.rename(f"{reader}/right/file", f"{reader}/left/file")

    if not is_control:
        cluster.start_child(move_unrelated_file)
    generator, deadline = random.Random(1), time.monotonic() + 3
    while time.monotonic() < deadline:
        generator.shuffle(names)
        moves = [
            (f"{mover}/{names[index]}", "/".join([mover, *names[: index + 1]]))
            for index in range(1, len(names))
        ]
        for source, target in moves:
            os.rename(source, target)
        if error := get_errno_name(read_file, "/".join([reader, *names, "file"])):
            return f"open() gave {error}"
        for source, target in reversed(moves):
            os.rename(target, source)
    return None


run_test(test, backend="tcp")
