#!/usr/bin/env python3
"""The reservation of fallocate() must survive a host that dies while it writes on a full pool.

With --control the host keeps running.
"""
import contextlib
import os
import threading
import time

from engine_harness import fill_data_heap, run_script

FILE_SIZE = 16 << 20
WRITE_SIZE = 1 << 20
THREAD_COUNT = 2


def write_range(path, start_offset, end_offset):
    with open(path, "r+b", buffering=0) as file:
        for offset in range(start_offset, end_offset, WRITE_SIZE):
            os.pwrite(file.fileno(), b"a" * WRITE_SIZE, offset)


def write_until_failure(path, start_offset):
    with contextlib.suppress(OSError):
        write_range(path, start_offset, start_offset + FILE_SIZE // THREAD_COUNT)


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M", "--lease", "2s")
    survivor = cluster.start_mount("survivor", cluster.pool_path)
    victim = cluster.start_mount("victim", cluster.pool_path)
    with open(f"{survivor}/file", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, FILE_SIZE)
    fill_data_heap(f"{survivor}/filler")
    threads = [
        threading.Thread(target=write_until_failure, args=(f"{victim}/file", offset))
        for offset in range(0, FILE_SIZE, FILE_SIZE // THREAD_COUNT)
    ]
    for thread in threads:
        thread.start()
    while not is_control and any(thread.is_alive() for thread in threads):
        if os.stat(f"{survivor}/file").st_blocks * 512 < FILE_SIZE:
            cluster.processes[-1].kill()
    for thread in threads:
        thread.join()
    time.sleep(4)
    fill_data_heap(f"{survivor}/later_filler")
    try:
        with open(f"{survivor}/file", "r+b", buffering=0) as file:
            for offset in range(0, FILE_SIZE, 4096):
                if os.pread(file.fileno(), 1, offset) == b"\0":
                    os.pwrite(file.fileno(), b"b" * 4096, offset)
    except OSError as error:
        return f"the first write to the reserved block at offset {offset} fails: {error}"
    return None


run_script(find_violation)
