#!/usr/bin/env python3
"""Another host keeps setting the times of one directory of a cache tree, and renaming a directory
outside the tree. Nothing in the tree is moved, so `prune --created-by` must remove the matching
entry and exit with 0. With --control, no directory is renamed."""
import itertools
import os
import threading

from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool = fixture.create_pool("pool", size="1G")
    root, other_root = fixture.mount_pool(pool), fixture.mount_pool(pool)
    fixture.run_command("cache", "create", f"{root}/cache")
    write_file(f"{root}/outside", b"no entry")
    os.mkdir(f"{root}/build0")
    os.mkdir(f"{root}/cache/ac")
    write_file(entry_path := f"{root}/cache/ac/{'1' * 64}", b"entry")
    stop_event = threading.Event()

    def change_directories():
        for index in itertools.count():
            if stop_event.wait(0.0005):
                return
            os.utime(f"{other_root}/cache/ac")
            if not fixture.is_control:
                os.rename(f"{other_root}/build{index}", f"{other_root}/build{index + 1}")

    thread = threading.Thread(target=change_directories)
    thread.start()
    try:
        results = [
            fixture.run_command("prune", f"{root}/cache", "--created-by", "0", check=False)
            for _ in range(5)
        ]
    finally:
        stop_event.set()
        thread.join()
    if os.path.exists(entry_path):
        return "the entry remains"
    if failures := [result.stderr for result in results if result.returncode != 0]:
        return f"{len(failures)} of {len(results)} runs fail, and no entry remains: {failures[0]}"


run_test(check_behaviour)
