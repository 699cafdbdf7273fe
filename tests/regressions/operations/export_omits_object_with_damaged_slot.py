#!/usr/bin/env python3
"""After one flipped bit in any table slot, `export` must fail, or write the same stream as before.
With --control, no bit is flipped."""
import io
import os
import subprocess
import tarfile

from harness.files import read_file, write_file
from harness.operator_cluster import run_test
from harness.records import list_slot_offsets


def list_exported_members(fixture, pool):
    """Returns None if `export` fails."""
    result = subprocess.run([fixture.binary, "export", pool], capture_output=True, timeout=60)
    if result.returncode != 0:
        return None
    keys = [f"SCHILY.xattr.poolfs.{key}" for key in ("cache_tree", "max_size", "xattrs")]
    with tarfile.open(fileobj=io.BytesIO(result.stdout)) as archive:
        return {(member.name, *map(member.pax_headers.get, keys)) for member in archive}


def check_behaviour(fixture):
    pool = fixture.create_pool("pool", size="16M")
    root = fixture.mount_pool(pool)
    os.makedirs(f"{root}/parent/empty")
    os.setxattr(f"{root}/parent", "user.key", b"value")
    fixture.run_command("cache", "create", f"{root}/cache", "--max-size", "4M")
    write_file(f"{root}/cache/file", b"saved")
    fixture.unmount_pool(root)
    image = read_file(pool)
    expected = list_exported_members(fixture, pool)
    assert len(expected) == 5
    omissions = set()
    for offset in list_slot_offsets(image):
        damaged_image = bytearray(image)
        damaged_image[offset + 6] ^= 0 if fixture.is_control else 1  # In the fingerprint.
        write_file(copy := fixture.get_path(f"pool{offset}"), damaged_image)
        omissions |= expected - (list_exported_members(fixture, copy) or expected)
        os.unlink(copy)
    return f"export exits with 0, but omits {omissions}" if omissions else None


run_test(check_behaviour)
