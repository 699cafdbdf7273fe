#!/usr/bin/env python3
"""The recovery must refuse a torn copy of a grown replica that is written back after a kill.

The side files and the original part of the image are copied before the pool stores more than its
original size, and the rest afterwards. The copy is written back in place: without its attributes,
and then with them. Expected: the recovery refuses both, and accepts the killed server's own files.
With --control, the pool is created with its final size.
"""
import os
import pathlib
import signal

from harness.disk_ring import DiskRing
from harness.files import write_file
from harness.verdict import SetupError, exit_with_verdict, is_control_run

MIB = 1 << 20
# Above the original size of a replica's file, and below the end of the written blocks.
FIRST_PART_SIZE = 24 * MIB


def copy_files(ring):
    """Returns the content, the status and the extended attributes of each file."""
    copies = {}
    for name in (".pool.log", ".pool.sums", "pool"):
        path = pathlib.Path(ring.get_path(0, name))
        attributes = {key: os.getxattr(path, key) for key in os.listxattr(path)}
        copies[path] = [path.read_bytes(), path.stat(), attributes]
    return copies


def restore_files(copies, has_attributes):
    for path, (content, status, attributes) in copies.items():
        with open(path, "r+b") as file:
            file.write(content)
        if has_attributes:
            for key in os.listxattr(path):
                os.removexattr(path, key)
            for key, value in attributes.items():
                os.setxattr(path, key, value)
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def find_bug():
    ring = DiskRing(pool_size="160M" if is_control_run() else "64M", partition_count=3,
                    server_options=("--threads", "2", "--failover-timeout", "1h"))
    ring.start_pool()
    if (result := ring.run_command("grow", ring.url, "--size", "160M")).returncode != 0:
        raise SetupError(result.stderr)
    image_path = pathlib.Path(ring.get_path(0))
    ring.servers[0].send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, ring.servers[0].pid, os.WSTOPPED)
    torn_copies = copy_files(ring)
    ring.servers[0].send_signal(signal.SIGCONT)
    mount_point = ring.mount_pool()
    for index in range(120):
        write_file(f"{mount_point}/file{index}", b"x" * MIB)
    ring.unmount_pool()
    ring.cut_power(list(ring.servers))
    own_copies = copy_files(ring)
    rest = own_copies[image_path][0][FIRST_PART_SIZE:]
    if b"x" * 4096 not in rest:
        raise SetupError("no block after FIRST_PART_SIZE was written")
    torn_copies[image_path][0] = torn_copies[image_path][0][:FIRST_PART_SIZE] + rest
    for has_attributes in (False, True):
        restore_files(torn_copies, has_attributes)
        if "its log is older than the file" not in ring.run_command("fsck", image_path).stderr:
            return f"the recovery accepts the torn copy, with has_attributes={has_attributes}"
    restore_files(own_copies, True)
    if "cannot be recovered" in (stderr := ring.run_command("fsck", image_path).stderr):
        return f"the recovery refuses the valid files: {stderr}"
    return None


exit_with_verdict(find_bug, 200)
