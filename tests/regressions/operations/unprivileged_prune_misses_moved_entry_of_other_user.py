#!/usr/bin/env python3
"""`prune --created-by` of a user other than root must not exit with 0 while a matching entry
remains. Another host keeps moving five of root's entries between the directories of a subtree.
With --control, root runs the command."""
import contextlib
import os
import random
import shutil
import threading
import time

from harness.files import write_file
from harness.operator_cluster import run_test

DIRECTORY_COUNT = 10
DURATION_SECONDS = 15


def move_entries(subtree, paths, stop_event):
    while not stop_event.is_set():
        index = random.randrange(5)
        path = f"{random.randrange(DIRECTORY_COUNT)}/{index}"
        with contextlib.suppress(OSError):
            os.rename(f"{subtree}/{paths[index]}", f"{subtree}/{path}")
            paths[index] = path


def check_behaviour(fixture):
    os.umask(0)
    os.chmod(fixture.directory, 0o755)
    binary = shutil.copy(fixture.binary, fixture.get_path("poolfs"))
    pool = fixture.create_pool("pool")
    first, second = (fixture.mount_pool(pool, "--allow-other") for _ in range(2))
    fixture.run_command("cache", "create", f"{first}/cache", "--independent")
    subtree = f"{first}/cache/project"
    user = 0 if fixture.is_control else 1234
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        paths = [f"{index % DIRECTORY_COUNT}/{index}" for index in range(100)]
        for path in paths:
            os.makedirs(os.path.dirname(f"{subtree}/{path}"), exist_ok=True)
            write_file(f"{subtree}/{path}", b"")
        stop_event = threading.Event()
        arguments = (f"{second}/cache/project", paths, stop_event)
        (mover := threading.Thread(target=move_entries, args=arguments)).start()
        result = fixture.run_command(
            "prune", subtree, "--created-by", "0", check=False, binary=binary, user=user
        )
        stop_event.set()
        mover.join()
        remaining_paths = [path for path in paths if os.path.exists(f"{subtree}/{path}")]
        assert len(remaining_paths) <= 5, result
        if result.returncode == 0 and remaining_paths:
            return "prune exits with 0, and leaves a matching entry"
        for path in remaining_paths:
            os.unlink(f"{subtree}/{path}")


run_test(check_behaviour)
