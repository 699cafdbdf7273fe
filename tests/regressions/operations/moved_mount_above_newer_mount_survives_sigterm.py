#!/usr/bin/env python3
"""`mount --move` puts a mount on top of a poolfs mount that was started later. SIGTERM must make
the upper mount's daemon unmount it, which uncovers the lower one. With --control, the lower mount
was started first."""
import os
import subprocess

from harness.mounts import list_mounts
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    source, target = fixture.mount_pool(pool), fixture.mount_pool(pool)
    if fixture.is_control:
        source, target = target, source
    expected_devices = list_mounts(target)
    subprocess.run(["mount", "--no-mtab", "--move", source, target], check=True, timeout=10)
    daemon = fixture.daemons[source]
    daemon.terminate()
    daemon.wait(20)
    if (devices := list_mounts(target)) != expected_devices:
        try:
            result = os.listdir(target)
        except OSError as error:
            result = error.strerror
        return f"the daemon has exited, but the mounts are {devices}, and a listing gives: {result}"


run_test(check_behaviour)
