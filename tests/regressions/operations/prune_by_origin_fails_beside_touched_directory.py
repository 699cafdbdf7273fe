#!/usr/bin/env python3
"""Another host keeps setting the times of one directory of a cache tree, and nothing is moved.
`prune --created-by` must remove the matching entries and exit with 0, although the pool has a
matching file outside the tree. With --control, no times are set."""
import os
import threading

from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool = fixture.create_pool("pool", size="1G")
    root, other_root = fixture.mount_pool(pool), fixture.mount_pool(pool)
    fixture.run_command("cache", "create", f"{root}/cache")
    write_file(f"{root}/outside", b"no entry")
    os.mkdir(f"{root}/cache/ac")
    write_file(entry_path := f"{root}/cache/ac/{'1' * 64}", b"entry")
    is_stopped = threading.Event()

    def set_times():
        while not fixture.is_control and not is_stopped.wait(0.0005):
            os.utime(f"{other_root}/cache/ac")

    thread = threading.Thread(target=set_times)
    thread.start()
    try:
        results = [
            fixture.run_command("prune", f"{root}/cache", "--created-by", "0", check=False)
            for _ in range(5)
        ]
    finally:
        is_stopped.set()
        thread.join()
    if os.path.exists(entry_path):
        return "the entry remains"
    if failures := [result.stderr for result in results if result.returncode != 0]:
        return f"{len(failures)} of {len(results)} runs fail, and no entry remains: {failures[0]}"


run_test(check_behaviour)
