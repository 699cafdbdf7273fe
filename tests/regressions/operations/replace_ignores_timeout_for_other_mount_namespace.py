#!/usr/bin/env python3
"""While a program uses the mount point, `mount --replace` must either replace the daemon, or fail
after --replace-timeout and change nothing. That must also hold if the program is in a mount
namespace that receives mount events, as every systemd service with PrivateTmp= or ProtectSystem=
is. In the control, the program is in the daemon's own mount namespace.
"""
import os
import subprocess
import time

from harness.files import read_file, write_file
from harness.mounts import list_mounts
from harness.operator_cluster import run_test
from harness.processes import stop_process
from harness.waiting import wait_until

REPLACE_TIMEOUT = 2
WAIT_TIME = 20


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    parent = fixture.get_path("mnt")
    mount_point = parent + "/pool"
    os.makedirs(mount_point)
    # systemd makes every mount shared.
    subprocess.run(["mount", "--bind", parent, parent], check=True)
    subprocess.run(["mount", "--make-shared", parent], check=True)
    fixture.mount_pool(pool, mount_point=mount_point)
    write_file(mount_point + "/file", b"content")
    namespace = [] if fixture.is_control else ["unshare", "--mount", "--propagation", "slave"]
    job = fixture.start_program(
        [*namespace, "sh", "-c", 'cd "$0" && echo && exec sleep 100', mount_point],
        stdout=subprocess.PIPE,
    )
    job.stdout.readline()
    successor = fixture.start_poolfs(
        "mount",
        pool,
        mount_point,
        "--foreground",
        "--fuse-transport",
        "dev",
        "--replace",
        "--replace-timeout",
        f"{REPLACE_TIMEOUT}s",
    )
    has_ended = wait_until(
        lambda: successor.poll() is not None or b"mounted " in read_file(successor.log_path),
        WAIT_TIME,
    )
    mount_count = len(list_mounts(mount_point))
    if has_ended and mount_count == 1:
        return None
    # What an operator or systemd does to a command that does not return.
    stop_process(successor)
    time.sleep(1)
    return (
        f"after {WAIT_TIME} s with --replace-timeout {REPLACE_TIMEOUT}s, the command has"
        f" {'ended' if has_ended else 'neither succeeded nor failed'}, and the mount point has"
        f" {mount_count} mounts; after SIGTERM to the command it has"
        f" {len(list_mounts(mount_point))}, with the files {os.listdir(mount_point)}"
    )


run_test(check_behaviour)
