#!/usr/bin/env python3
"""The table slot of one name is damaged in both running replicas. `export` must still write the
other file, and name what it omits. --control damages only the primary.
"""
from harness.files import write_file
from harness.network_cluster import run_test
from damage_steps import damage_name_slot
from scenario_steps import start_peer_pair


def test_export(network, is_control):
    url = start_peer_pair(network)
    mount_point = network.mount_pool("host", url)
    for name in ("damaged", "intact"):
        write_file(f"{mount_point}/{name}", f"content of {name}".encode())
    network.unmount_pool("host")
    for node in "a" if is_control else "ab":
        damage_name_slot(network.get_pool_path(node), b"damaged")
    result = network.run_command("operator", "export", url)
    print(result.stderr)
    if "content of intact" not in result.stdout:
        return f"export exits with {result.returncode}, and lacks the intact file"


run_test(test_export)
