#!/usr/bin/env python3
"""A sandbox is created between the two mount calls of `mount --replace`, by a stand-in for
systemd-notify. One umount must hide the pool there. With --control, it is created afterwards."""
import os
import subprocess

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    path = fixture.mount_pool(pool)
    write_file(f"{path}/file", b"")
    launcher, listing = fixture.get_path("systemd-notify"), fixture.get_path("listing")
    script = f"#!/bin/sh\nunshare --mount sh -c 'umount -c {path} && ls {path} > {listing}'\n"
    write_file(launcher, script.encode())
    os.chmod(launcher, 0o755)
    if not fixture.is_control:
        os.environ.update(PATH=f"{fixture.directory}:{os.environ['PATH']}", NOTIFY_SOCKET="unused")
    fixture.mount_pool(pool, "--replace", mount_point=path)
    if fixture.is_control:
        subprocess.run([launcher], check=True)
    if read_file(listing):
        return "the sandbox still has the pool after one umount"


run_test(check_behaviour)
