#!/usr/bin/env python3
"""A cache tree that is created during an export is one tree in the copy, or none. In the control,
it is created before the export.
"""
import os
import signal
import time

from harness.operator_cluster import run_test

ROUND_COUNT = 8


def check_behaviour(fixture):
    source = fixture.create_pool("source")
    mount_point = fixture.mount_pool(source)
    for index in range(ROUND_COUNT):
        for child in range(20):
            os.makedirs(f"{mount_point}/{index}/{child}" + "/a" * 15)
    url, _ = fixture.serve_pool(source)
    start_time = time.monotonic()
    fixture.export_pool(url)
    duration = time.monotonic() - start_time
    for index in range(ROUND_COUNT):
        if fixture.is_control:
            fixture.run_command("cache", "create", f"{mount_point}/{index}")
        with open(fixture.get_path("backup.tar"), "wb") as stream:
            export = fixture.start_poolfs("export", url, stdout=stream)
        time.sleep(duration * (index + 1) / (ROUND_COUNT + 1))
        export.send_signal(signal.SIGSTOP)
        fixture.run_command("cache", "create", f"{mount_point}/{index}")
        export.send_signal(signal.SIGCONT)
        if export.wait() != 0:
            raise RuntimeError("the export failed")
        target = fixture.create_pool("target", "--force")
        result = fixture.import_pool(target)
        tree_count = len(fixture.get_status(target)["cache_trees"])
        if result.returncode != 0 or tree_count not in (index, index + 1):
            return f"{index + 1} trees have become {tree_count}; import: {result.stderr}"


run_test(check_behaviour)
