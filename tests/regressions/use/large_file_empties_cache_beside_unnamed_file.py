#!/usr/bin/env python3
"""One large file must not empty a cache tree beside an open file of O_TMPFILE (TREE7).

Other data takes half of a pool, and a tree with the budget 100% about a fifth. A file without a
name takes another fifth. A host then writes one file into the tree, until that fails. At least a
third of the entries must stay. With --control, the open file has a name.
"""
import os
import tempfile
import time

from harness.files import KIB, write_sized_file
from harness.operator_cluster import run_test
from harness.system_calls import get_errno_name

ENTRY_SIZE = 128 * KIB


def check_behaviour(fixture):
    mount_point = fixture.mount_pool(fixture.create_pool("pool", size="256M"))
    fixture.run_command("cache", "create", f"{mount_point}/cache", "--max-size", "100%")
    directory = f"{mount_point}/cache/cas"
    os.mkdir(directory)
    status = os.statvfs(mount_point)
    capacity = status.f_blocks * status.f_frsize
    write_sized_file(f"{mount_point}/data", capacity // 2)
    for _ in range(capacity // 5 // ENTRY_SIZE):
        write_sized_file(f"{directory}/{os.urandom(32).hex()}", ENTRY_SIZE)
    time.sleep(3)
    names = set(os.listdir(directory))
    create_file = tempfile.NamedTemporaryFile if fixture.is_control else tempfile.TemporaryFile
    with create_file(dir=mount_point) as file:
        file.write(bytes(capacity // 5))
        file.flush()
        time.sleep(3)
        path = f"{directory}/{'1' * 64}.1.tmp"
        error = get_errno_name(write_sized_file, path, capacity * 2 // 5)
        kept_count = len(names.intersection(os.listdir(directory)))
    result = f"the write gives {error}, and leaves {kept_count} of {len(names)} entries"
    print(result)
    return result if kept_count < len(names) // 3 else None


run_test(check_behaviour)
