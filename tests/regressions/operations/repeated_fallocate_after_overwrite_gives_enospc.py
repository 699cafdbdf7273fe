#!/usr/bin/env python3
"""A reserved file of 8 blocks is overwritten on a full pool. A second `fallocate` of the
same range must succeed. With --control, the file is not overwritten."""
import os

from harness.operator_cluster import run_test
from full_pool_steps import fill_data_heap

SIZE = 8 * 4096


def check_behaviour(fixture):
    root = fixture.mount_pool(fixture.create_pool("pool", size="32M"))
    with open(f"{root}/file", "w+b", 0) as file:
        file.write(b"x" * SIZE)
        os.posix_fallocate(file.fileno(), 0, SIZE)
        fill_data_heap(f"{root}/filler")
        for offset in range(0, 0 if fixture.is_control else SIZE, 4096):
            os.pwrite(file.fileno(), b"y" * 4096, offset)
        fill_data_heap(f"{root}/filler")
        try:
            os.posix_fallocate(file.fileno(), 0, SIZE)
        except OSError as error:
            print("a whole overwrite returns", os.pwrite(file.fileno(), b"z" * SIZE, 0))
            return f"fallocate of a reserved range gives {error}"


run_test(check_behaviour)
