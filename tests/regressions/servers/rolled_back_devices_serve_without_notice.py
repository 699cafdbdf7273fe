#!/usr/bin/env python3
"""A new mount must not silently lack a confirmed file.

The files of all servers are on one loop device. The servers are stopped, and the device is copied.
After a later write, they are stopped again, and the device is rolled back. Expected: a new mount
has the file, or is refused. With --control, the device is not rolled back.
"""
import os

from disk_steps import create_image, run_command, serve_from_image
from harness.files import try_read_file, write_file
from harness.ring_cluster import run_test


def test(ring, is_control):
    image_path = create_image(ring, "600M")
    with serve_from_image(ring, image_path) as is_redundant:
        assert is_redundant, ring.read_log("server0")
    run_command("cp", "--sparse=always", image_path, f"{image_path}.snapshot")
    with serve_from_image(ring, image_path) as is_redundant:
        assert is_redundant, ring.read_log("server0")
        write_file(ring.mount_pool() + "/file", b"content")
    if not is_control:
        os.rename(f"{image_path}.snapshot", image_path)
    with serve_from_image(ring, image_path) as is_redundant:
        if is_redundant and try_read_file(ring.mount_pool() + "/file") != b"content":
            return "the pool is redundant, and lacks the confirmed file"


run_test(test, server_options=("--size", "96M"))
