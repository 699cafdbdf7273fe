#!/usr/bin/env python3
"""A host is killed during `cache create --independent`. A later export must import into an empty
pool. In the control the command completes before the kill."""
import os
import signal

from harness.files import write_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until


def check_behaviour(fixture):
    source, target = (
        fixture.create_pool(name, "--max-entries", "400k", size="256M") for name in "ab"
    )
    root = fixture.mount_pool(source)
    for index in range(10_000):
        os.makedirs(f"{root}/cache/{index}")
    for index in range(100):
        os.makedirs(f"{root}/out/objects", exist_ok=True)
        write_file(f"{root}/out/objects/{index}", b"content")
    url, _ = fixture.serve_pool(source)
    remote_root = fixture.mount_pool(url)
    command = fixture.start_poolfs("cache", "create", "--independent", remote_root + "/cache")
    wait_until(lambda: fixture.get_status(url)["cache_trees"], interval=0)
    if fixture.is_control:
        command.wait(80)
    elif command.poll() is not None:
        raise RuntimeError("cache create ended before the kill")
    fixture.unmount_pool(remote_root, signal.SIGKILL)
    fixture.export_pool(source)
    result = fixture.import_pool(target)
    objects = fixture.mount_pool(target) + "/out/objects"
    file_count = len(os.listdir(objects)) if os.path.isdir(objects) else 0
    if result.returncode != 0 or file_count != 100:
        return f"export exits with 0, and {file_count} of 100 files are restored: {result.stderr}"


run_test(check_behaviour)
