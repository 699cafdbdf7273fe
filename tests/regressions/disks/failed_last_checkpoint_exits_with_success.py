#!/usr/bin/env python3
"""A durable server exits with 0 after SIGTERM although its image lacks confirmed changes.

The drive of a single server begins to fail writes, so the operator stops the server in order to
move the pool. The last checkpoint fails. The exit status 0 indicates a clean stop, after which the
log is "not needed", so only the image is copied.

Any other exit status is right. With --control, the drive fails no write.
"""
import multiprocessing
import os
import shutil
import tempfile

from harness.files import try_read_file, write_file
from harness.operator_cluster import run_test
from harness.verdict import SetupError
from harness.volatile_disk import VolatileDisk

CONTENTS = {f"file{index}": os.urandom(20000) for index in range(30)}


def test(cluster):
    disk = VolatileDisk(tempfile.mkdtemp(dir="/dev/shm") + "/disk", 200 << 20, 0)
    path = f"{disk.directory}/pool"
    cluster.run_command("mkfs", path, "--size", "64M", "--temporary")
    url, server = cluster.serve_pool(path)
    mount_point = cluster.mount_pool(url)
    for name, content in CONTENTS.items():
        write_file(f"{mount_point}/{name}", content)
    cluster.unmount_pool(mount_point)

    disk.send_command("set_failing", not cluster.is_control)
    server.terminate()
    exit_status = server.wait(30)
    print(try_read_file(server.log_path).decode(), end="")
    disk.send_command("cut_power")
    disk.reboot_machine()
    copy_path = shutil.copy(path, cluster.directory)
    disk.unmount_file_system()
    for drive in multiprocessing.active_children():
        drive.kill()
    if exit_status != 0:
        if cluster.is_control:
            raise SetupError(f"the server has exited with {exit_status}")
        return None

    cluster.run_command("fsck", "--accept", "--force", copy_path, check=False)
    mount_point = cluster.mount_pool(copy_path)
    lost_count = sum(try_read_file(f"{mount_point}/{name}") != content
                     for name, content in CONTENTS.items())
    return lost_count and f"after the exit status 0, the image lacks {lost_count} of 30 files"


run_test(test, timeout=95)
