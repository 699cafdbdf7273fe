#!/usr/bin/env python3
"""An fallocate() that is refused with ENOSPC must not keep the pool's free space.

A program has a shared mapping of its file, and tries to extend the file by the free space that
statvfs() reports. With --writer, the file has no mapping, and a thread overwrites its first byte
instead. The control has neither.
"""

import errno
import mmap
import os
import sys
import threading
import time

from harness.library_cluster import run_test
from harness.verdict import SetupError

BLOCK_SIZE = 4096


def get_free_size(path):
    status = os.statvfs(path)
    return status.f_bavail * status.f_frsize


def overwrite_first_byte(path, stop_event):
    with open(path, "r+b", buffering=0) as file:
        while not stop_event.is_set():
            try:
                os.pwrite(file.fileno(), b"w", 0)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "512M")
    first_mount = cluster.start_mount("host0", cluster.pool_path)
    second_mount = cluster.start_mount("host1", cluster.pool_path)
    stop_event = threading.Event()
    with open(f"{first_mount}/file", "w+b", buffering=0) as file:
        file.write(b"a" * BLOCK_SIZE)
        mapping = writer = None
        if not is_control and "--writer" in sys.argv:
            writer = threading.Thread(
                target=overwrite_first_byte, args=(f"{second_mount}/file", stop_event)
            )
            writer.start()
            time.sleep(0.2)
        elif not is_control:
            mapping = mmap.mmap(file.fileno(), BLOCK_SIZE)
            mapping[0] = 1
            mapping.flush()
        initial_free_size = get_free_size(first_mount)
        # The range fits, but not together with the file's spare blocks.
        length = initial_free_size - (2 << 20)
        try:
            os.posix_fallocate(file.fileno(), BLOCK_SIZE, length)
            raise SetupError(f"fallocate() of {length} bytes has succeeded")
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
        finally:
            stop_event.set()
        if writer:
            writer.join()
        if mapping:
            mapping.close()
    time.sleep(3)
    status = os.stat(f"{second_mount}/file")
    free_size = get_free_size(second_mount)
    if free_size > initial_free_size * 0.9:
        return None
    return (
        f"after the refused fallocate() and close(), the file of {status.st_size} bytes has "
        f"{status.st_blocks * 512 >> 20} MiB, and {free_size >> 10} KiB of "
        f"{initial_free_size >> 20} MiB are free"
    )


run_test(find_violation)
