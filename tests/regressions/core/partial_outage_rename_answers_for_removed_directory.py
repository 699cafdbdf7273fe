#!/usr/bin/env python3
"""A rename of a directory that another host has removed must give ENOENT, or fail with EIO or
ENOMEM. The host cannot reach one of three machines. Each target is created after the removal, so
ENOTDIR and EEXIST describe a state that never existed. --control blocks no packets.
"""
import collections
import ctypes
import errno
import os
import time

from harness.files import write_file
from harness.network_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from harness.waiting import wait_or_fail

MACHINES = ["a", "b", "c"]
NAME_COUNT = 16
AT_FDCWD, RENAME_NOREPLACE = -100, 1
VALID_OUTCOMES = {"ENOENT", "EIO", "ENOMEM"}


def try_rename(source, target, flags):
    library = ctypes.CDLL(None, use_errno=True)
    if library.renameat2(AT_FDCWD, source.encode(), AT_FDCWD, target.encode(), flags) == 0:
        return "success"
    return errno.errorcode[ctypes.get_errno()]


def test_rename(network, is_control):
    url = network.start_ring(MACHINES)
    first = network.mount_pool("first", url, "--reconnect-timeout", "2s") + "/cache"
    second = network.mount_pool("second", url) + "/cache"
    for command in (["cache", "create", second], ["pin", second]):
        result = network.run_local_command(*command)
        if result.returncode != 0:
            raise SetupError(f"{command}: {result.stderr}")
    # A write that times out fails all later calls of its host, and thereby hides the bug.
    for round_index, machine in enumerate(MACHINES * 2):
        names = [(f"source{round_index}.{index}", f"target{round_index}.{index}")
                 for index in range(NAME_COUNT)]
        wait_or_fail(lambda: get_errno_name(os.listdir, first) is None, 20, "a reconnection")
        for source, target in names:
            os.mkdir(f"{second}/{source}")
            os.stat(f"{first}/{source}")
            os.rmdir(f"{second}/{source}")
            write_file(f"{second}/{target}", b"content")
        time.sleep(2)
        if not is_control:
            network.partition_nodes(["first"], [machine])
        outcomes = collections.Counter(
            try_rename(f"{first}/{source}", f"{first}/{target}", flags)
            for source, target in names
            for flags in (0, RENAME_NOREPLACE)
        )
        network.set_blocked_pairs([])
        print(f"machine {machine}: {dict(outcomes)}")
        if wrong_outcomes := set(outcomes) - VALID_OUTCOMES:
            return f"renames of removed directories gave {sorted(wrong_outcomes)}"
    return None


run_test(test_rename)
