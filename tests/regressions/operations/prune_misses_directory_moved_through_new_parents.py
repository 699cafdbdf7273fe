#!/usr/bin/env python3
"""`prune --created-by` must not exit with 0 while a matching entry remains.

Another host keeps moving a directory with one entry into a newly created directory of the tree,
removes the previous parent, and sets the times of one other directory, unless --no-utime is given.
With --control, it changes nothing."""
import contextlib
import itertools
import os
import random
import sys
import threading
import time

from harness.files import write_file
from harness.operator_cluster import run_test

TEST_SECONDS = 20
DIRECTORY_COUNT = 200


def move_directory(tree, paths, stop_event):
    for count in itertools.count():
        if stop_event.wait(0.002):
            return
        parent = f"directory{random.randrange(DIRECTORY_COUNT)}/parent{count}"
        with contextlib.suppress(OSError):
            if "--no-utime" not in sys.argv:
                os.utime(f"{tree}/directory1")
            os.mkdir(f"{tree}/{parent}")
            os.rename(f"{tree}/{paths[-1]}/results", f"{tree}/{parent}/results")
            paths.append(parent)
            os.rmdir(f"{tree}/{paths[-2]}")


def check_behaviour(fixture):
    pool = fixture.create_pool("pool", size="1G")
    tree, other_tree = (fixture.mount_pool(pool) + "/cache" for _ in range(2))
    fixture.run_command("cache", "create", tree, "--independent")
    for index in range(DIRECTORY_COUNT):
        os.mkdir(f"{tree}/directory{index}")
    deadline, round_count = time.monotonic() + TEST_SECONDS, 0
    while time.monotonic() < deadline:
        round_count += 1
        paths = ["directory0/first"]
        os.makedirs(f"{tree}/{paths[0]}/results")
        write_file(f"{tree}/{paths[0]}/results/entry", b"poisoned")
        stop_event = threading.Event()
        if fixture.is_control:
            stop_event.set()
        mover = threading.Thread(target=move_directory, args=(other_tree, paths, stop_event))
        mover.start()
        result = fixture.run_command("prune", tree, "--created-by", "0", check=False)
        stop_event.set()
        mover.join()
        if os.path.exists(entry_path := f"{tree}/{paths[-1]}/results/entry"):
            if result.returncode == 0:
                return f"round {round_count}: prune exits with 0, and leaves {entry_path}"
            os.unlink(entry_path)
        with contextlib.suppress(FileNotFoundError):
            os.rmdir(f"{tree}/{paths[-1]}/results")
            os.rmdir(f"{tree}/{paths[-1]}")
    print(f"{round_count} rounds")


run_test(check_behaviour)
