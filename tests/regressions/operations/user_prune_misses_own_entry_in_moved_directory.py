#!/usr/bin/env python3
"""A user's `prune --created-by` must not exit with 0 while that user's own entry remains.

The entry is in a writable directory of another user, which another host keeps moving between
directories of the first user. With --control, it moves nothing."""
import contextlib
import os
import random
import shutil
import subprocess
import threading
import time

from harness.operator_cluster import run_test

TEST_SECONDS = 20
DIRECTORY_COUNT = 200
USER_ID = 1001
CREDENTIALS = {"user": USER_ID, "group": USER_ID, "extra_groups": []}


def move_directory(tree, paths, stop_event):
    while not stop_event.wait(0.002):
        path = f"directory{random.randrange(DIRECTORY_COUNT)}/results"
        with contextlib.suppress(OSError):
            os.rename(f"{tree}/{paths[-1]}", f"{tree}/{path}")
            paths.append(path)


def check_behaviour(fixture):
    os.chmod(fixture.directory, 0o755)
    os.umask(0)
    pool = fixture.create_pool("pool")
    tree, other_tree = (fixture.mount_pool(pool, "--allow-other") + "/cache" for _ in range(2))
    fixture.run_command("cache", "create", tree, "--independent")
    # The user may lack search permission for the directory of the binary.
    binary = shutil.copy(fixture.binary, f"{tree}/../poolfs")
    for index in range(DIRECTORY_COUNT):
        os.mkdir(f"{tree}/directory{index}")
        os.chown(f"{tree}/directory{index}", USER_ID, USER_ID)
    paths = ["directory0/results"]
    deadline, round_count = time.monotonic() + TEST_SECONDS, 0
    while time.monotonic() < deadline:
        round_count += 1
        os.makedirs(f"{tree}/{paths[-1]}", exist_ok=True)
        subprocess.run(["touch", f"{tree}/{paths[-1]}/entry"], check=True, **CREDENTIALS)
        stop_event = threading.Event()
        if fixture.is_control:
            stop_event.set()
        mover = threading.Thread(target=move_directory, args=(other_tree, paths, stop_event))
        mover.start()
        result = fixture.run_command(
            "prune", tree, "--created-by", str(USER_ID), check=False, binary=binary, **CREDENTIALS
        )
        stop_event.set()
        mover.join()
        if result.returncode == 0 and os.path.exists(f"{tree}/{paths[-1]}/entry"):
            return f"round {round_count}: prune exits with 0, and leaves {paths[-1]}/entry"
    print(f"{round_count} rounds")


run_test(check_behaviour)
