#!/usr/bin/env python3
"""`mount --replace` must refuse another pool file, also an older copy of the mounted one: files
that were saved through the mount point must stay visible there.
"""
import os
import shutil

from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    copy = shutil.copy(pool, fixture.get_path("copy"))
    mount_point, other_host = fixture.mount_pool(pool), fixture.mount_pool(pool)
    write_file(mount_point + "/saved", b"saved")
    result = fixture.run_command(
        "mount",
        "--replace",
        pool if fixture.is_control else copy,
        mount_point,
        "--fuse-transport",
        "dev",
        check=fixture.is_control,
    )
    write_file(mount_point + "/later", b"later")
    names, other_names = sorted(os.listdir(mount_point)), sorted(os.listdir(other_host))
    if names != ["later", "saved"] or names != other_names:
        return (
            f"exit status {result.returncode}; the mount lists {names}, and the other host"
            f" {other_names}"
        )


run_test(check_behaviour, timeout=45, command_timeout=30)
