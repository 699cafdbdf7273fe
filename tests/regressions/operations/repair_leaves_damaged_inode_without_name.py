#!/usr/bin/env python3
"""`fsck --repair` must remove a regular file whose name and inode records both have a damaged byte,
and free its space. With --orphan the file is unlinked and open, and only its inode is damaged.
The control damages only the inode of a file that has a name."""
import os
import struct
import sys

from harness.files import read_file, write_file
from harness.operator_cluster import run_test
from harness.records import list_record_offsets

NAME = b"damaged-file"
FILE_SIZE = 20_000_003


def check_behaviour(fixture):
    pool = fixture.create_pool("pool", size="64M")
    mount_point = fixture.mount_pool(pool)
    path = f"{mount_point}/{NAME.decode()}"
    write_file(path, b"x" * FILE_SIZE)
    is_orphan = "--orphan" in sys.argv and not fixture.is_control
    if is_orphan:
        descriptor = os.open(path, os.O_RDONLY)
        os.unlink(path)
    else:
        fixture.unmount_pool(mount_point)
    image = read_file(pool)
    offsets = []
    for offset in list_record_offsets(image):
        kind, size = image[offset + 8], struct.unpack_from("<Q", image, offset + 32)[0]
        if kind == 0x11 and size == FILE_SIZE:
            offsets.append(offset + 16)
        elif kind == 0x12 and image.startswith(NAME, offset + 40) and not fixture.is_control:
            offsets.append(offset + 40)
    if len(offsets) != (1 if fixture.is_control or is_orphan else 2):
        raise RuntimeError(f"found {len(offsets)} records")
    with open(pool, "r+b", 0) as file:
        for offset in offsets:
            os.pwrite(file.fileno(), bytes([image[offset] ^ 0x17]), offset)
    if is_orphan:
        os.close(descriptor)
        fixture.unmount_pool(mount_point)
    for _ in range(2):
        result = fixture.run_command("fsck", "--repair", pool, check=False)
    if result.returncode != 0:
        used_count = fixture.get_status(pool)["space"]["data_blocks"]["used"]
        errors = [line for line in result.stdout.splitlines() if line.startswith("error")]
        return f"after two repairs {used_count} blocks are used, and: {errors[:1]} {result.stderr}"


run_test(check_behaviour)
