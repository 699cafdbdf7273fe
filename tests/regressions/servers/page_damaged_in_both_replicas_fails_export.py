#!/usr/bin/env python3
"""The table slot of one name is damaged in both running replicas. `export` must still write the
other file, and name what it omits. --control damages only the primary.
"""
import re

from harness.files import write_file
from harness.network_cluster import run_test
from harness.verdict import SetupError
from damage_steps import damage_name_slot
from scenario_steps import start_peer_pair

CANDIDATE_NAMES = [f"damaged{index}" for index in range(4)]


def export_with_damaged_slot(network, url, nodes):
    """Takes another slot if the root or the intact file needs the same page, as in 1 run of 25."""
    for name in CANDIDATE_NAMES:
        for node in nodes:
            damage_name_slot(network.get_pool_path(node), name.encode())
        result = network.run_command("operator", "export", url)
        pattern = r"(omitted \./intact|the root directory): .* the page at"
        if len(nodes) == 1 or not re.search(pattern, result.stderr):
            return result
        for node in nodes:
            damage_name_slot(network.get_pool_path(node), name.encode())  # Restores the bit.
    raise SetupError("the intact file needs the page of every candidate")


def test_export(network, is_control):
    url = start_peer_pair(network)
    mount_point = network.mount_pool("host", url)
    for name in (*CANDIDATE_NAMES, "intact"):
        write_file(f"{mount_point}/{name}", f"content of {name}".encode())
    network.unmount_pool("host")
    result = export_with_damaged_slot(network, url, "a" if is_control else "ab")
    print(result.stderr)
    if "content of intact" not in result.stdout:
        return f"export exits with {result.returncode}, and lacks the intact file"


run_test(test_export)
