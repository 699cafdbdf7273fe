#!/usr/bin/env python3
"""An image that exceeds one partition must fit into the pool, and its space must return."""
import os

from harness.files import read_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until

CONTENTS = {f"file{index}": os.urandom(60 << 10) for index in range(2000)}


def check_behaviour(fixture):
    members = [fixture.create_pool("pool", "--partitions", "4", size="256M")]
    members += [f"{members[0]}{index}" for index in range(1, 4)]
    addresses = [fixture.serve_pool(member)[0].removeprefix("tcp://") for member in members]
    pool = "tcp://" + ",".join(addresses)
    root = fixture.mount_pool(pool)
    fixture.create_image_directory(root)
    initial_count = fixture.count_live_blocks(pool)
    try:
        fixture.add_image(pool, "images/tools", CONTENTS)
    except RuntimeError as error:
        return f"the addition fails: {str(error).splitlines()[-1]}"
    for name, content in CONTENTS.items():
        if read_file(f"{root}/images/tools/{name}") != content:
            return f"{name} has another content"
    fixture.run_command("fsck", pool, "--data")
    assert fixture.remove_image(pool, "images/tools").returncode == 0
    # The directory keeps the pages of its listing.
    if not wait_until(lambda: fixture.count_live_blocks(pool) < initial_count + 16, 40, 0.2):
        return "the space of the image does not return"
    return None


run_test(check_behaviour)
