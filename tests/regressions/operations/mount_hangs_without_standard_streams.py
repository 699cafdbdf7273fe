#!/usr/bin/env python3
"""`poolfs mount` returns once the mount is ready, also with descriptors 0 to 2 closed. In the
control they are open.
"""
import os

from harness.mounts import list_mounts
from harness.operator_cluster import run_test
from harness.waiting import wait_until


def check_behaviour(fixture):
    pool, mount_point = fixture.create_pool("pool"), fixture.get_path("mount")
    os.mkdir(mount_point)
    script = 'exec "$0" mount "$1" "$2"' + ("" if fixture.is_control else " <&- >&- 2>&-")
    command = fixture.start_program(["sh", "-c", script, fixture.binary, pool, mount_point])
    wait_until(lambda: command.poll() is not None, 30)
    if command.returncode != 0 or not list_mounts(mount_point):
        return f"the exit status after 30 s is {command.returncode}"
    fixture.run_command("fsck", pool)


run_test(check_behaviour)
