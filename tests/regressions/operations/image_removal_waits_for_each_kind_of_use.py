#!/usr/bin/env python3
"""An open file, a working directory, a bind mount, a mount inside an image and a recent use each
delay its removal, and keep working meanwhile. The removal succeeds once they have ended."""
import errno
import os
import subprocess
import time

from harness.files import get_stat_errno, read_file
from harness.mounts import list_mounts
from harness.operator_cluster import run_test
from harness.waiting import wait_until

NAMES = ["open", "working", "bound", "covered", "recent"]


def read_working_directory():
    try:
        return os.getcwd()
    except FileNotFoundError:
        return None


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    root = fixture.mount_pool(pool)
    images = f"{root}/images"
    fixture.create_image_directory(root)
    # A mount visits the latest image first, so it releases `idle` after it has tried the rest.
    for name in ["idle", "unused", *NAMES]:
        fixture.add_image(pool, f"images/{name}", {"directory/file": name.encode()})
        read_file(f"{images}/{name}/directory/file")
    descriptor = os.open(f"{images}/open/directory/file", os.O_RDONLY)
    os.chdir(f"{images}/working")
    target = fixture.get_path("target")
    os.mkdir(target)
    subprocess.run(["mount", "--bind", f"{images}/bound", target], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "none", f"{images}/covered/directory"], check=True)

    time.sleep(4)
    start_time = time.monotonic()
    assert fixture.remove_image(pool, "images/unused", "--idle", "4s").returncode == 0
    if time.monotonic() - start_time < 4:
        return "the idle time began before the removal, when a job could still resolve the name"

    for name in NAMES:
        idle_time = "1h" if name == "recent" else "0"
        result = fixture.remove_image(pool, f"images/{name}", "--idle", idle_time, timeout="0")
        if "uses the image" not in result.stderr:
            return f"the removal of {name} gave {result}"
    assert fixture.remove_image(pool, "images/idle").returncode == 0
    for name, image in fixture.list_images(pool).items():
        if image["state"] != "retiring" or len(image["hosts"]) != 1:
            return f"the mount has released {name}: {image}"
    if not list_mounts(f"{images}/covered/directory"):
        return "the mount inside the image was detached"
    if not wait_until(lambda: read_working_directory() == f"{images}/working", 30):
        return "getcwd() keeps failing"
    contents = [os.read(descriptor, 99), read_file("directory/file"),
                read_file(f"{target}/directory/file")]
    if contents != [b"open", b"working", b"bound"]:
        return f"the retiring images have the contents {contents}"

    os.close(descriptor)
    os.chdir("/")
    subprocess.run(["umount", target, f"{images}/covered/directory"], check=True)
    for name in NAMES:
        fixture.remove_image(pool, f"images/{name}", timeout="0")
    for name in NAMES:
        result = fixture.remove_image(pool, f"images/{name}")
        if get_stat_errno(f"{images}/{name}") != errno.ENOENT:
            return f"{name} still exists after {result}"
    return None


run_test(check_behaviour, timeout=200)
