#!/usr/bin/env python3
"""One small scratch file without a name must not stop the eviction at 90% (docs/guide/eviction.md).

A job rewrites and truncates a tempfile.TemporaryFile() of at most 1 MiB, as pytest does with
captured output. Another host fills a tree with the budget 100%. The hosts must keep about a tenth
of the pool free. With --control, the job overwrites the file and does not truncate it.
"""
import os
import tempfile
import time

from harness.files import KIB, MIB, write_file
from harness.operator_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from harness.waiting import wait_until

ENTRY_SIZE = 128 * KIB
MIN_FREE_FRACTION = 0.04


def rewrite_scratch_file(directory, should_truncate):
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        while True:
            os.pwrite(file.fileno(), b"x" * MIB, 0)
            if should_truncate:
                file.truncate(0)
            time.sleep(0.05)


def allocate_output(path):
    with open(path, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 4 * MIB)


def check_behaviour(fixture):
    url, _ = fixture.serve_pool(fixture.create_pool("pool", size="256M"))
    job_host, cache_host = fixture.mount_pool(url), fixture.mount_pool(url)
    fixture.run_command("cache", "create", f"{cache_host}/cache", "--max-size", "100%")
    os.mkdir(f"{cache_host}/cache/cas")

    def get_free_fraction():
        status = os.statvfs(cache_host)
        return status.f_bfree / status.f_blocks

    def add_entries(size):
        for _ in range(size // ENTRY_SIZE):
            write_file(f"{cache_host}/cache/cas/{os.urandom(32).hex()}", b"x" * ENTRY_SIZE)

    add_entries(256 * MIB)
    if not wait_until(lambda: get_free_fraction() > MIN_FREE_FRACTION, 15):
        raise SetupError("the hosts do not evict")
    fixture.start_child(rewrite_scratch_file, job_host, not fixture.is_control)
    time.sleep(6)
    add_entries(64 * MIB)
    if wait_until(lambda: get_free_fraction() > MIN_FREE_FRACTION, 20):
        return None
    free_fraction = get_free_fraction()
    error = get_errno_name(allocate_output, f"{cache_host}/output")
    return f"{free_fraction:.1%} of the pool are free after 20 s, and fallocate() gives {error}"


run_test(check_behaviour)
