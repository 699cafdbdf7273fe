#!/usr/bin/env python3
"""After a mount has released a retiring image, `stat` of its name starts no further idle period.
An open does."""
import os

from harness.files import read_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    holder, lister = fixture.mount_pool(pool), fixture.mount_pool(pool)
    fixture.create_image_directory(holder)
    fixture.add_image(pool, "images/old", {"file": b"content"})
    descriptor = os.open(f"{holder}/images/old/file", os.O_RDONLY)

    def has_one_user():
        return len(fixture.list_images(pool)["images/old"]["hosts"]) == 1

    os.stat(f"{lister}/images/old")
    fixture.remove_image(pool, "images/old", timeout="0")
    assert wait_until(has_one_user, 40, interval=0.2)
    fixture.remove_image(pool, "images/old", "--idle", "1h", timeout="0")
    os.stat(f"{lister}/images/old")
    if not wait_until(has_one_user, 30, interval=0.2):
        return "a stat() of the name has started another idle period"
    read_file(f"{lister}/images/old/file")
    if wait_until(has_one_user, 3, interval=0.5):
        return "an open has started no idle period"
    os.close(descriptor)
    return None


run_test(check_behaviour)
