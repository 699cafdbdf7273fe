#!/usr/bin/env python3
"""Damage to the last group of the only current copy must not erase a confirmed change silently.

A single server confirms a rename, and loses power. The group of the rename then has a flipped bit,
and in a second round an unreadable block. The server must refuse the file, and `fsck --accept` must
keep the changes of all earlier groups. With --control, the group stays intact.
"""
import os
import signal

from harness.disk_ring import DiskRing
from harness.verdict import SetupError, exit_with_verdict, is_control_run


def flip_bit(ring, offset):
    with open(ring.get_path(0, ".pool.log"), "r+b") as log:
        byte = os.pread(log.fileno(), 1, offset + 30)[0]
        os.pwrite(log.fileno(), bytes([byte ^ 1]), offset + 30)


def make_unreadable(ring, offset):
    ring.make_block_unreadable(0, ".pool.log", offset)


def run_round(ring, damage_group):
    ring.create_single_pool()
    ring.start_single_server()
    ring.add_files(30, 20_000)
    mount_point = ring.mount_pool()
    os.mkdir(f"{mount_point}/old")
    os.rename(f"{mount_point}/old", f"{mount_point}/new")
    ring.daemons[-1].send_signal(signal.SIGKILL)
    ring.cut_power([0])
    if not is_control_run():
        damage_group(ring, ring.find_last_group(0))
    if ring.start_single_server():
        if not is_control_run():
            return f"{damage_group.__name__}: the server accepts a log without its last group"
    elif is_control_run():
        raise SetupError("the server refuses an intact log")
    else:
        result = ring.run_command("fsck", "--accept", ring.get_path(0))
        if result.returncode != 0 or not ring.start_single_server():
            return f"{damage_group.__name__}: fsck --accept fails: {result.stderr}"
    lost_count = ring.count_lost_files()
    ring.stop_servers()
    os.unlink(ring.get_path(0))
    os.unlink(ring.get_path(0, ".pool.log"))
    return lost_count and f"{damage_group.__name__}: {lost_count} files of earlier groups are lost"


def find_bug():
    ring = DiskRing(disk_count=1)
    return run_round(ring, flip_bit) or run_round(ring, make_unreadable)


exit_with_verdict(find_bug, 150)
