#!/usr/bin/env python3
"""A host that cannot reach one of three machines must still map the files that it can read and
write. Each program opens one such file with O_RDWR, and loads its first byte through a mapping.
With --control, it opens the file with O_RDONLY.
"""
import mmap
import os
import signal
import time

from harness.files import write_file
from harness.network_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from harness.waiting import wait_or_fail

MACHINES = ["a", "b", "c"]
FILE_COUNT = 16
IDLE_SECONDS = 8  # The host returns its reservations meanwhile.


def load_mapped_byte(path, flags):
    return mmap.mmap(os.open(path, flags), 1, prot=mmap.PROT_READ)[0] != ord("x")


def test_mappings(network, is_control):
    url = network.start_ring(MACHINES)
    root = network.mount_pool("host", url, "--reconnect-timeout", "2s") + "/cache"
    network.mount_pool("other", url)  # Otherwise the unreachable primary would hand over.
    network.run_local_command("cache", "create", root)
    network.run_local_command("pin", root)
    paths = [f"{root}/file{index}" for index in range(FILE_COUNT)]
    for path in paths:
        write_file(path, b"x")
    flags = os.O_RDONLY if is_control else os.O_RDWR
    # A write that times out fails all later calls of its host, so one machine may not suffice.
    for machine in MACHINES:
        time.sleep(IDLE_SECONDS)
        network.partition_nodes(["host"], [machine])
        readable_paths = [path for path in paths if get_errno_name(os.stat, path) is None]
        statuses = [network.wait_for_child(network.start_child(load_mapped_byte, path, flags))
                    for path in readable_paths]
        errors = [get_errno_name(write_file, path, b"x") for path in readable_paths]
        network.set_blocked_pairs([])
        if readable_paths and not any(errors):
            signal_count = statuses.count(-signal.SIGBUS)
            return any(statuses) and f"{signal_count} of {len(statuses)} programs got SIGBUS"
        wait_or_fail(lambda: get_errno_name(os.listdir, root) is None, 20, "a reconnection")
    raise SetupError("no file stayed writable")


run_test(test_mappings)
