#!/usr/bin/env python3
"""A mount's attempts to release a retiring image must not disturb a bind mount, a working directory
or a new mount there. Deep paths and cached absent names must not delay the removal afterwards."""
import ctypes
import errno
import os
import subprocess
import time

from harness.files import get_stat_errno, read_file, write_file
from harness.operator_cluster import run_test

LIBC = ctypes.CDLL(None, use_errno=True)
MNT_DETACH = 2
DEEP_DIRECTORY = "/".join(["directory"] * 60)


def find_disturbance(working_directory, target):
    """Returns the error of a step that must succeed, or None."""
    try:
        if os.getcwd() != working_directory:
            return f"getcwd() gives {os.getcwd()}"
        if LIBC.mount(b"job", target.encode(), b"tmpfs", 0, None) != 0:
            return f"mount() gives {os.strerror(ctypes.get_errno())}"
        write_file(f"{target}/output", b"")
        os.stat(f"{target}/output")
        assert LIBC.umount2(target.encode(), MNT_DETACH) == 0
    except OSError as error:
        return str(error)
    return None


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    root = fixture.mount_pool(pool)
    fixture.create_image_directory(root)
    # A mount visits the latest image first, so it releases `idle` after it has tried the rest.
    names = ["idle", "working", "bound"]
    for name in names:
        fixture.add_image(pool, f"images/{name}", {f"{DEEP_DIRECTORY}/file": b"", "tmp/file": b""})
        read_file(f"{root}/images/{name}/{DEEP_DIRECTORY}/file")
        for directory in "tmp", DEEP_DIRECTORY:
            assert get_stat_errno(f"{root}/images/{name}/{directory}/absent") == errno.ENOENT
    os.chdir(f"{root}/images/working")
    target = fixture.get_path("target")
    os.mkdir(target)
    subprocess.run(["mount", "--bind", f"{root}/images/bound", target], check=True)
    for name in names[1:]:
        assert fixture.remove_image(pool, f"images/{name}", timeout="0").returncode != 0

    removal = fixture.start_poolfs("image", "remove", pool, "images/idle", "--idle", "3s")
    while removal.poll() is None:
        if failure := find_disturbance(f"{root}/images/working", f"{target}/tmp"):
            return f"a retiring image is disturbed: {failure}"
        time.sleep(0.02)
    assert removal.returncode == 0

    os.chdir("/")
    subprocess.run(["umount", target], check=True)
    for name in names[1:]:
        result = fixture.remove_image(pool, f"images/{name}")
        if get_stat_errno(f"{root}/images/{name}") != errno.ENOENT:
            return f"{name} still exists after {result}"
    return None


run_test(check_behaviour, timeout=200)
