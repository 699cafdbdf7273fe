#!/usr/bin/env python3
"""The recovery must refuse a copy of a durable replica whose end is later than its log.

The pool grows. The side files of a replica and the original part of its image are copied while its
server is paused. The pool then stores more than its original size, and the rest is copied.
Expected: the recovery refuses that copy, and accepts a second one that is made within one pause.
With --control, the pool is created with its final size.
"""
import contextlib
import glob
import os
import shutil
import signal

from disk_steps import create_image, serve_from_image, stop_ring
from harness.files import write_file
from harness.ring_cluster import run_test

MIB = 1 << 20
# Above the original size of a replica's file, and below the end of the written blocks.
FIRST_PART_SIZE = 24 * MIB


@contextlib.contextmanager
def pause_server(server):
    server.send_signal(signal.SIGSTOP)
    try:
        os.waitid(os.P_PID, server.pid, os.WSTOPPED)
        yield
    finally:
        server.send_signal(signal.SIGCONT)


def copy_side_files(ring, output_directory):
    for path in glob.glob(f"{ring.directory}/disk/.pool0.[ls]*"):
        shutil.copy(path, output_directory)


def test(ring, is_control):
    image_path = create_image(ring, "1G")
    ring.server_options = ("--size", "160M" if is_control else "64M", "--failover-timeout", "1h")
    copy_path = f"{ring.directory}/disk/copy/pool0"
    valid_copy_path = f"{ring.directory}/disk/valid_copy/pool0"
    with serve_from_image(ring, image_path) as is_redundant:
        assert is_redundant, ring.read_log("server0")
        growth = ring.run_command("grow", ring.url, "--size", "160M")
        assert growth.returncode == 0, growth.stderr
        os.mkdir(os.path.dirname(copy_path))
        os.mkdir(os.path.dirname(valid_copy_path))
        with open(ring.get_pool_path(0), "rb", 0) as source, open(copy_path, "wb") as copy:
            with pause_server(ring.servers[0]):
                copy_side_files(ring, os.path.dirname(copy_path))
                copy.write(source.read(FIRST_PART_SIZE))
            mount_point = ring.mount_pool()
            for index in range(120):
                write_file(f"{mount_point}/file{index}", b"x" * MIB)
            with pause_server(ring.servers[0]):
                copy_side_files(ring, os.path.dirname(valid_copy_path))
                shutil.copy(ring.get_pool_path(0), valid_copy_path)
            stop_ring(ring)  # The last checkpoint writes every block to the image.
            rest = source.read()
            assert b"x" * 4096 in rest, "no block after FIRST_PART_SIZE was written"
            copy.write(rest)
        if "its log is older than the file" not in ring.run_command("fsck", copy_path).stderr:
            return "the recovery does not refuse the torn copy"
        if "cannot be recovered" in (stderr := ring.run_command("fsck", valid_copy_path).stderr):
            return f"the recovery refuses the valid copy: {stderr}"


run_test(test, server_options=("--size", "64M"))
