#!/usr/bin/env python3
"""A server that is restarted with another --size or --base must refuse to start, and name the
option and the pool's value, also if it has lost its files. Its unchanged command must still work
after the base directory has changed. With --control, only that command is repeated.
"""
import glob
import os
import subprocess

from harness.network_cluster import run_test

MACHINES = ["a", "b", "c"]


def find_missing_refusal(network, base, size, expected_text):
    network.start_ring_server("c", MACHINES, "--base", base, size=size)
    try:
        status = network.servers["c"].wait(20)
    except subprocess.TimeoutExpired:
        return f"the server runs with --size {size} and --base {base}"
    if status == 0 or expected_text not in (last_line := network.read_log("c").splitlines()[-1]):
        return f"the server exits with {status}, and without naming {expected_text}: {last_line}"


def test(network, is_control):
    old_base, new_base = (f"{network.directory}/{name}" for name in ("january", "february"))
    for base in old_base, new_base:
        os.mkdir(base)
    url = network.start_ring(MACHINES, "--base", old_base)
    os.mkdir(old_base + "/later")
    changes = ((old_base, "384M", "created with --size 192M"), (new_base, "192M", "/january;"))
    for has_files in True, False:
        network.stop_server("c")
        for path in () if has_files else glob.glob(network.get_pool_path("c") + "*"):
            os.unlink(path)
        for change in () if is_control else changes:
            if violation := find_missing_refusal(network, *change):
                return violation
        network.start_ring_server("c", MACHINES, "--base", old_base)
        if not network.wait_for_redundancy(url, 60):
            return "the unchanged command fails: " + network.read_log("c")


run_test(test)
