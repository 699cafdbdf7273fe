#!/usr/bin/env python3
"""A user prunes an idle cache tree with --created-by. Outside it, another host keeps moving a
directory of that user between two old directories of that user, below a `home` of root. prune must
exit with 0 (docs/guide/prune.md). With --control, `home` is the user's too.
"""
import os
import shutil
import threading

from harness.access_cluster import AccessCluster
from harness.files import make_directory, write_file
from harness.listener_cluster import run_test
from harness.users import run_as_user

USER_ID, ROUND_COUNT = 1234, 5
OWNER = (USER_ID, USER_ID)


def move_repeatedly(home, stop_event):
    while not stop_event.is_set():
        os.rename(f"{home}/queued/job", f"{home}/running/job")
        os.rename(f"{home}/running/job", f"{home}/queued/job")


def test_prune(binary, is_control):
    with AccessCluster(binary, size="1G") as cluster:
        cluster.binary = shutil.copy(binary, f"{cluster.directory}/poolfs")
        first, second = (
            cluster.start_host("--allow-other", has_listener=False).path for _ in range(2)
        )
        make_directory(f"{first}/home", owner=OWNER if is_control else None)
        for name in ("user", "user/queued", "user/running", "user/queued/job"):
            make_directory(f"{first}/home/{name}", owner=OWNER)
        run_as_user(USER_ID, lambda: write_file(f"{first}/home/user/notes", b"content"))
        tree = make_directory(f"{first}/cache", owner=OWNER)
        cluster.run_command("cache", "create", tree, "--independent")
        make_directory(f"{tree}/objects", owner=OWNER)
        stop_event = threading.Event()
        mover = threading.Thread(target=move_repeatedly, args=(f"{second}/home/user", stop_event))
        mover.start()
        arguments = ("prune", tree, "--created-by", str(USER_ID))
        try:
            results = [
                cluster.run_command(*arguments, check=False, user=USER_ID, group=USER_ID)
                for _ in range(ROUND_COUNT)
            ]
        finally:
            stop_event.set()
            mover.join()
        if errors := [result.stderr.strip() for result in results if result.returncode != 0]:
            return [f"{len(errors)} of {ROUND_COUNT} runs of prune fail: {errors[0]}"]
        return []


run_test(test_prune)
