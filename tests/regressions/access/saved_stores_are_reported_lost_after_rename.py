#!/usr/bin/env python3
"""Stores that rename() or link() has saved must not be reported as lost.

One host stores into a mapping and publishes the file. The other host reads those stores, and then
writes other bytes. No store follows. The first host's msync() and rename() must succeed. With
--control, msync() saves the stores before the publication. Needs Linux 6.6.
"""
import fcntl
import mmap
import os

from harness.access_cluster import AccessCluster
from harness.files import read_file, write_file
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome
from harness.verdict import SetupError


def check_publication(first, second, publish, final_call, is_control):
    name = f"{publish.__name__}-{final_call}"
    write_file(f"{first}/{name}.tmp", bytes(12))
    descriptor = os.open(f"{first}/{name}.tmp", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 12)
    mapping[:6] = b"header"
    if is_control:
        mapping.flush()
    publish(f"{first}/{name}.tmp", f"{first}/{name}")
    if read_file(f"{second}/{name}")[:6] != b"header":
        raise SetupError(f"{publish.__name__} has not saved the stores")
    with open(f"{second}/{name}", "r+b", buffering=0) as output:
        fcntl.flock(output, fcntl.LOCK_EX)
        os.pwrite(output.fileno(), b"record", 6)
    if final_call == "msync":
        result = get_outcome(mapping.flush)
    else:
        os.fstat(descriptor)
        result = get_outcome(lambda: os.rename(f"{first}/{name}", f"{first}/{name}.old"))
    mapping.close()
    get_outcome(lambda: os.close(descriptor))
    content = read_file(f"{second}/{name}" + ("" if result or final_call == "msync" else ".old"))
    if result or content != b"headerrecord":
        return [f"{final_call} after {publish.__name__} gives {result}, with content {content}"]
    return []


def check_publications(binary, is_control):
    with AccessCluster(binary) as cluster:
        paths = [cluster.start_host(has_listener=False).path for _ in range(2)]
        return [
            violation
            for publish in (os.rename, os.link)
            for final_call in ("msync", "rename")
            for violation in check_publication(*paths, publish, final_call, is_control)
        ]


run_test(check_publications)
