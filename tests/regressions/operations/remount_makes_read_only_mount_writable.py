#!/usr/bin/env python3
"""A mount with read_only in /etc/fstab stays read-only after `mount -o remount,noexec`, for which
mount(8) passes rw and the options of that file to the helper. The control has ro instead.
"""
import os
import subprocess

from harness.operator_cluster import run_test

HELPER = os.path.join(os.path.dirname(__file__), "../../../packaging/mount.poolfs")


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    mount_point = fixture.mount_pool(pool, "--read-only")
    for options in ["ro"] if fixture.is_control else ["rw,read_only", "rw,read-only=true"]:
        # The helper finds the line through findmnt.
        with open(fixture.get_path("fstab"), "w") as fstab:
            fstab.write(f"{pool} {mount_point} poolfs {options} 0 0\n")
        subprocess.run(
            ["bash", HELPER, pool, mount_point, "-o", options + ",remount,noexec"],
            env={**os.environ, "LIBMOUNT_FSTAB": fstab.name},
            check=True,
        )
        flags = os.statvfs(mount_point).f_flag
        if not flags & os.ST_RDONLY or not flags & os.ST_NOEXEC:
            return f"with {options}, the flags are {flags:#x} instead of ro and noexec"


run_test(check_behaviour)
