#!/usr/bin/env python3
"""`mount --replace` accepts every pool location that `mount` does, also one of over 255 bytes, such
as the URL of many replicated servers. The control has a short one.
"""
import os

from harness.files import read_file, write_file
from harness.mounts import list_mounts
from harness.operator_cluster import run_test
from harness.waiting import wait_until


def check_behaviour(fixture):
    pool = fixture.create_pool("pool" if fixture.is_control else "p" * 255)
    mount_point = fixture.mount_pool(pool)
    write_file(mount_point + "/file", b"content")
    old_mounts = list_mounts(mount_point)
    daemon = fixture.start_poolfs("mount", pool, mount_point, "--foreground", "--replace")
    wait_until(lambda: daemon.poll() is not None or b"mounted " in read_file(daemon.log_path), 60)
    if list_mounts(mount_point) == old_mounts or os.listdir(mount_point) != ["file"]:
        return f"the daemon was not replaced: {read_file(daemon.log_path)}"


run_test(check_behaviour)
