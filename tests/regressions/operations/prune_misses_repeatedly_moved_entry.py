#!/usr/bin/env python3
"""`prune --created-by` must not exit with 0 while a matching entry remains.

Another host keeps moving five entries between the directories of a tree. With --control, it moves
none."""
import contextlib
import itertools
import os
import random
import threading

from harness.files import write_file
from harness.operator_cluster import run_test

ROUND_COUNT = 30
DIRECTORY_COUNT = 10


def move_entries(tree, paths, stop_event):
    for count, index in enumerate(itertools.cycle(range(5))):
        if stop_event.is_set():
            return
        path = f"directory{random.randrange(DIRECTORY_COUNT)}/moved{count}"
        with contextlib.suppress(OSError):
            os.rename(f"{tree}/{paths[index]}", f"{tree}/{path}")
            paths[index] = path


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    tree, other_tree = (fixture.mount_pool(pool) + "/cache" for _ in range(2))
    fixture.run_command("cache", "create", tree, "--independent")
    for _ in range(ROUND_COUNT):
        paths = [f"directory{index % DIRECTORY_COUNT}/{index}" for index in range(100)]
        for path in paths:
            os.makedirs(os.path.dirname(f"{tree}/{path}"), exist_ok=True)
            write_file(f"{tree}/{path}", b"")
        stop_event = threading.Event()
        if fixture.is_control:
            stop_event.set()
        mover = threading.Thread(target=move_entries, args=(other_tree, paths, stop_event))
        mover.start()
        result = fixture.run_command("prune", tree, "--created-by", "0", check=False)
        stop_event.set()
        mover.join()
        remaining_paths = [path for path in paths if os.path.exists(f"{tree}/{path}")]
        if result.returncode == 0 and remaining_paths:
            return f"prune exits with 0, and leaves {remaining_paths}"
        for path in remaining_paths:
            os.unlink(f"{tree}/{path}")


run_test(check_behaviour, timeout=280)
