#!/usr/bin/env python3
"""Like direct_read_into_changed_page_is_lost.py, but 128 later pages have unsaved stores too. The
data must be saved, or a call must fail. With --control, no other thread maps the file.
"""
import mmap
import os
import signal
import threading

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.processes import pause_daemon
from harness.waiting import wait_or_fail

SIZE = 129 * 4096


def map_file_during_read(reader, source, input_daemon, is_control):
    def is_reading():
        return read_file("/proc/self/syscall").split()[1:2] == [hex(source).encode()]

    wait_or_fail(is_reading, 60, "the main thread's read")
    if not is_control:
        mmap.mmap(reader, 0, prot=mmap.PROT_READ).close()
    input_daemon.send_signal(signal.SIGCONT)


def test_direct_read(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{second}/input", b"n")
    write_file(f"{first}/output", b"o" * SIZE)
    source, reader = (os.open(path, os.O_RDONLY) for path in (f"{second}/input", f"{first}/output"))
    mapping = mmap.mmap(os.open(f"{first}/output", os.O_RDWR), 0)
    pause_daemon(cluster.daemons[1])
    arguments = (reader, source, cluster.daemons[1], is_control)
    threading.Thread(target=map_file_during_read, args=arguments).start()
    mapping[:] = b"s" * SIZE
    try:
        os.preadv(source, [memoryview(mapping)[:1]], 0)
        mapping.flush()
    except OSError:
        return None
    if (content := read_file(f"{second}/output")[:1]) != b"n":
        return f"read and msync succeeded, but the file has {content}"


run_test(test_direct_read)
