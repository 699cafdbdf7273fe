#!/usr/bin/env python3
"""`fsck --data` and `fsck --repair` must not exit with 0 while a file has a damaged block. That
must also hold if a host appends to the file when the command starts, and stops soon afterwards.
Exit status 1 (damaged) and 3 (hosts kept writing) are both right. The control has no appender.
"""
import mmap
import os
import threading
import time

from harness.files import write_file
from harness.operator_cluster import run_test

APPEND_TIME = 1
MARKER = b"the block that will be damaged"


def is_block_damaged(path):
    try:
        with open(path, "rb", buffering=0) as file:
            file.read(4096)
    except OSError as error:
        return not isinstance(error, FileNotFoundError)
    return False


def append_lines(path):
    deadline = time.monotonic() + APPEND_TIME
    with open(path, "ab", buffering=0) as file:
        while time.monotonic() < deadline:
            file.write(b"line\n")


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    path = fixture.mount_pool(pool) + "/log"
    write_file(path, MARKER + os.urandom(32 << 20))
    with open(pool, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[memory.find(MARKER) + 100] ^= 1
    if not is_block_damaged(path):
        raise RuntimeError("the flipped bit gives no EIO")
    failures = []
    for option in ("--data", "--repair"):
        for _ in range(3):
            if not is_block_damaged(path):
                break
            appender = threading.Thread(
                target=(lambda _: None) if fixture.is_control else append_lines, args=(path,)
            )
            appender.start()
            time.sleep(0.1)
            result = fixture.run_command("fsck", option, pool, check=False)
            appender.join()
            if result.returncode == 0 and is_block_damaged(path):
                failures.append(
                    f"fsck {option} exits 0 ({result.stdout.split()[-1]!r}), and a read still"
                    " gives EIO"
                )
                break
    return "; ".join(failures)


run_test(check_behaviour)
