#!/usr/bin/env python3
"""A new mount must not silently lack a confirmed file.

The files of all servers are on one loop device. The servers are stopped, and the device is copied.
After a later write, they are stopped again, and the device is rolled back. Expected: a new mount
has the file, or is refused. With --control, the device is not rolled back.
"""
import contextlib
import os
import signal
import subprocess

from harness.files import try_read_file, write_file
from harness.ring_cluster import run_test


def run_command(*arguments):
    subprocess.run(arguments, check=True, capture_output=True)


def stop_ring(ring):
    for daemon, _ in ring.mounts:
        daemon.terminate()
        daemon.wait(30)
    for index in ring.servers:
        ring.stop_server(index, signal.SIGTERM)


@contextlib.contextmanager
def serve_from_image(ring, image_path):
    """Yields whether the pool has become redundant."""
    run_command("mount", "-o", "loop", image_path, f"{ring.directory}/disk")
    try:
        yield ring.start_servers()
    finally:
        stop_ring(ring)
        run_command("umount", f"{ring.directory}/disk")


def test(ring, is_control):
    stop_ring(ring)
    image_path = f"{ring.directory}/image"
    run_command("mkfs.ext4", "-q", image_path, "600M")
    os.mkdir(f"{ring.directory}/disk")
    ring.get_pool_path = lambda index: f"{ring.directory}/disk/pool{index}"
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
