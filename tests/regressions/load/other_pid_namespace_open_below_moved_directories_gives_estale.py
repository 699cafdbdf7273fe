#!/usr/bin/env python3
"""open() of an existing file succeeds after another host has moved several of its directories, also
for a caller outside the daemon's PID namespace.

Another process of the opening host moves an unrelated file between two directories, which makes
the kernel refuse to move an entry.
"""
import errno
import os
import random
import time

from harness.files import read_file, write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def test(cluster, is_control):
    reader, mover = start_hosts(cluster, is_control)
    names = ["d0", "d1", "d2"]
    for name in ("left", "right", *names):
        os.mkdir(f"{mover}/{name}")
        write_file(f"{mover}/{name}/file", b"")

    def move_unrelated_file():
        while True:
            os.rename(f"{reader}/left/file", f"{reader}/right/file")
            os.rename(f"{reader}/right/file", f"{reader}/left/file")

    cluster.start_child(move_unrelated_file)
    generator, deadline, round_count = random.Random(1), time.monotonic() + 3, 0
    while time.monotonic() < deadline:
        round_count += 1
        generator.shuffle(names)
        moves = [
            (f"{mover}/{names[index]}", "/".join([mover, *names[: index + 1]]))
            for index in range(1, len(names))
        ]
        for source, target in moves:
            os.rename(source, target)
        try:
            read_file("/".join([reader, *names, "file"]))
        except OSError as error:
            return f"open() gave {errno.errorcode[error.errno]} in round {round_count}"
        for source, target in reversed(moves):
            os.rename(target, source)
    print(f"{round_count} rounds")
    return None


run_test(test)
