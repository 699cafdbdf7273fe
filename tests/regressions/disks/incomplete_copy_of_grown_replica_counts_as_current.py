#!/usr/bin/env python3
"""An interrupted copy of a cleanly stopped, grown durable replica counts as a current copy.

The disks of a grown pool are replaced one machine at a time. The copy of one file to the first new
disk ends early, with its size preallocated, as `rsync --preallocate` or a download in parts leaves
it. The trailer, which reveals that in a pool that has not grown, is in the copied part. The server
knows that its file is a copy, but trusts its sums, and `status --wait-redundant` succeeds. The next
machine then gets an empty disk, which destroys the only intact copy.

With --control, the pool has the same size without a growth.
"""
import os
import shutil
import subprocess
import tempfile

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.verdict import SetupError

MACHINES = ["a", "b", "c"]
COPIED_SIZE = 24 << 20
CONTENTS = {f"cache/file{index}": os.urandom(300000) for index in range(300)}


def find_loss(network, is_control, disk_directory):
    def replace_disk(node):
        directories[node] = tempfile.mkdtemp(dir=disk_directory)

    def require_redundancy():
        if not network.wait_for_redundancy(url, 30):
            raise SetupError("the pool is not redundant: " + network.read_log("a"))

    directories, size = {}, "192M" if is_control else "48M"
    network.get_pool_path = lambda node: f"{directories[node]}/pool"
    for node in MACHINES:
        replace_disk(node)
    url = network.start_ring(MACHINES, size=size)
    if not is_control and network.run_command("operator", "grow", url, "--size", "192M").returncode:
        raise SetupError("`poolfs grow` has failed")
    mount_point = network.mount_pool("writer", url)
    network.run_local_command("cache", "create", f"{mount_point}/cache")
    for name, content in CONTENTS.items():
        write_file(f"{mount_point}/{name}", content)
    network.unmount_pool("writer")

    network.stop_server("a")
    old_directory = directories["a"]
    replace_disk("a")
    subprocess.run(["cp", "-a", f"{old_directory}/.", directories["a"]], check=True)
    shutil.rmtree(old_directory)
    with open(network.get_pool_path("a"), "r+b") as image:
        image_size = os.fstat(image.fileno()).st_size
        image.truncate(COPIED_SIZE)
        os.posix_fallocate(image.fileno(), 0, image_size)
    network.start_ring_server("a", MACHINES, size=size)
    require_redundancy()

    network.stop_server("b")
    shutil.rmtree(directories["b"])
    replace_disk("b")
    network.start_ring_server("b", MACHINES, size=size)
    require_redundancy()
    mount_point = network.mount_pool("reader", url)
    lost_count = sum(try_read_file(f"{mount_point}/{name}") != content
                     for name, content in CONTENTS.items())
    return lost_count and f"{lost_count} of {len(CONTENTS)} confirmed files are lost"


def test(network, is_control):
    disk_directory = tempfile.mkdtemp(dir="/tmp")
    try:
        return find_loss(network, is_control, disk_directory)
    finally:
        shutil.rmtree(disk_directory, ignore_errors=True)


run_test(test, timeout=95)
