#!/usr/bin/env python3
"""A command that starts with a closed standard stream must not damage the pool."""
import os
import subprocess
import time

from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    failures = []
    for index, (command, descriptors) in enumerate([("mount", [2]), ("mount", [0, 1, 2])]):
        pool = fixture.create_pool(f"pool{index}")
        mount_point = fixture.mount_pool(pool)
        write_file(mount_point + "/saved", b"saved")
        fixture.unmount_pool(mount_point)
        arguments = [mount_point, "--fuse-transport", "dev"] if command == "mount" else []
        closed = [] if fixture.is_control else descriptors
        result = fixture.run_command(
            command,
            pool,
            *arguments,
            check=False,
            preexec_fn=lambda: [os.close(number) for number in closed],
        )
        if command == "mount":
            subprocess.run(["umount", "-l", mount_point], stderr=subprocess.DEVNULL, timeout=10)
            time.sleep(1)
        check = fixture.run_command("fsck", pool, check=False)
        if check.returncode == 1:
            with open(pool, "rb") as file:
                print(command, closed, check.stderr.strip(), file.read(70))
            failures.append(
                f"{command} with descriptors {closed} closed (exit status {result.returncode})"
            )
    return failures and "the pool is damaged after " + "; ".join(failures)


run_test(check_behaviour, timeout=45, command_timeout=30)
