#!/usr/bin/env python3
"""While the commit of an ftruncate() of a mapped file is delayed, another host extends the file,
and a program stores into the new bytes. They are saved, or msync fails. With --control, both steps
precede the ftruncate().
"""
import ctypes
import mmap
import os
import struct
from concurrent.futures import ThreadPoolExecutor

from harness.files import write_unbuffered
from harness.library_cluster import run_test
from harness.proxy import PausableProxy
from harness.verdict import SetupError
from harness.waiting import wait_until

NEW_SIZE = 0x123457
MS_SYNC = 4
# Unlike the methods of mmap, its functions let the proxy's threads run.
libc = ctypes.CDLL(None)


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    url = cluster.start_server()
    proxy = PausableProxy(int(url.rpartition(":")[2]))
    path = cluster.start_host("mapper", proxy.url).path + "/file"
    other_path = cluster.start_host("extender", url).path + "/file"
    write_unbuffered(path, bytes(200))
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    page = ctypes.c_char.from_buffer(mapping)
    os.ftruncate(descriptor, 100)
    # With a dirty page, the later store needs no page fault.
    libc.memset(ctypes.byref(page), 1, 1)

    def extend_and_store():
        os.truncate(other_path, 200)
        libc.memset(ctypes.byref(page, 100), ord("b"), 50)

    if is_control:
        extend_and_store()
        os.ftruncate(descriptor, NEW_SIZE)
    else:
        proxy.pause_marker = struct.pack("<Q", NEW_SIZE)
        with ThreadPoolExecutor() as executor:
            truncation = executor.submit(os.ftruncate, descriptor, NEW_SIZE)
            if not wait_until(lambda: not proxy.is_forwarding.is_set(), 30):
                raise SetupError("no request contains the new size")
            extend_and_store()
            proxy.is_forwarding.set()
        truncation.result()
    has_succeeded = libc.msync(ctypes.byref(page), 200, MS_SYNC) == 0
    with open(other_path, "rb") as file:
        saved_count = file.read(200).count(b"b")
    if saved_count != 50 and has_succeeded:
        return f"msync succeeds, but {saved_count} of 50 stored bytes are saved"
    return None


run_test(find_violation, uses_one_cpu=True)
