#!/usr/bin/env python3
"""A host runs `cache create` beside two writers, and is unmounted when they stop. `status` must
then report the true file count. With --control, that host stays mounted."""
import os
import random
import threading
import time

from harness.files import write_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until


def check_behaviour(fixture):
    pool = fixture.create_pool("pool", size="256M")
    url, _ = fixture.serve_pool(pool)
    roots = [fixture.mount_pool(url), fixture.mount_pool(pool)]
    counting_root = roots[1]
    options = "--independent", "--max-size", "200M"
    fixture.run_command("cache", "create", f"{counting_root}/cache", *options)
    is_stopped = threading.Event()

    def change_files(root):
        while not is_stopped.is_set():
            path = f"{root}/cache/{root[-8:]}{random.randrange(3000)}"
            os.unlink(path) if os.path.exists(path) else write_file(path, b"x" * 5000)

    threads = [threading.Thread(target=change_files, args=(root,)) for root in roots]
    for thread in threads:
        thread.start()
    for _ in range(4):
        time.sleep(1)
        fixture.run_command("cache", "create", f"{counting_root}/cache", *options)
    is_stopped.set()
    for thread in threads:
        thread.join()
    if not fixture.is_control:
        fixture.unmount_pool(counting_root)
    expected = len(os.listdir(f"{roots[0]}/cache"))

    def get_file_count():
        return fixture.get_status(pool)["cache_trees"][0]["file_count"]

    time.sleep(5)
    if not wait_until(lambda: get_file_count() == expected, 25, 1):
        return f"status reports {get_file_count()} files, and the idle tree has {expected}"


run_test(check_behaviour)
