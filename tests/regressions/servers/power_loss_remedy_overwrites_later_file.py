#!/usr/bin/env python3
"""The remedy for two power losses must keep the later file of each member.

Two machines lose power in turn, and a host writes in between. The operator accepts the first file
of each machine, and the later file of member 0 only if `promote` asks for that. Expected: the write
is kept. With --control, it precedes both power losses.
"""
import os
import shutil
import signal
import time

from harness.files import try_read_file, write_file
from harness.ring_cluster import run_test


def cut_power(ring, index):
    """A copy of a killed server's file is refused like a file after a power loss."""
    ring.stop_server(index)
    for path in (ring.get_pool_path(index), ring.get_pool_path(index) + ".1"):
        os.rename(shutil.copy(path, path + ".copy"), path)


def accept_and_promote(ring, paths):
    for index in ring.servers:
        ring.stop_server(index, signal.SIGTERM)
    for path in paths:
        ring.run_command("fsck", "--accept", "--force", path)
    for index in ring.servers:
        os.remove(f"{ring.directory}/server{index}.log")
        ring.start_server(index)
        while "listening on" not in ring.read_log(f"server{index}", 100):
            time.sleep(0.05)
    return ring.run_command("promote", ring.url, "--force").stderr


def test(ring, is_control):
    path = ring.mount_pool() + "/file"
    write_file(path, b"old")
    if not is_control:
        cut_power(ring, 0)
    write_file(path, b"new")
    ring.mounts[-1][0].terminate()
    ring.mounts[-1][0].wait(30)
    if is_control:
        cut_power(ring, 0)
    cut_power(ring, 1)
    if "fsck --accept" in accept_and_promote(ring, map(ring.get_pool_path, range(3))):
        accept_and_promote(ring, [ring.get_pool_path(1) + ".1"])
    assert ring.wait_for_redundancy(60), ring.run_command("status", ring.url).stdout
    content = try_read_file(ring.mount_pool() + "/file")
    if content != b"new":
        return f"the confirmed file gives {content}"


run_test(test)
