#!/usr/bin/env python3
"""The backup stops, the primary saves another file and stops, and an older table slot of the
primary is damaged. Its sums file is missing. `promote --force` must repair the page from the
partner. --control keeps the sums file.
"""
import os

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.waiting import wait_or_fail
from damage_steps import damage_name_slot
from scenario_steps import start_peer_pair


def list_roles(network, url):
    members = network.get_members(url)
    return [replica.get("role") for member in members for replica in member["replicas"]]


def test_promotion(network, is_control):
    url = start_peer_pair(network)
    mount_point = network.mount_pool("host", url)
    write_file(f"{mount_point}/older", b"content")
    network.stop_server("b")
    write_file(f"{mount_point}/later", b"content")
    network.unmount_pool("host")
    network.stop_server("a")
    path = network.get_pool_path("a")
    damage_name_slot(path, b"older")
    if not is_control:
        os.unlink(f"{os.path.dirname(path)}/.pool.sums")
    for node, peer in ("ab", "ba"):
        network.start_peer_server(node, peer, "c", "--failover-timeout", "30s")
    wait_or_fail(lambda: list_roles(network, url) == ["unassigned"] * 2, 60, "both servers' start")
    result = network.run_command("operator", "promote", url, "--force")
    if result.returncode != 0:
        assert "no valid sums file" in result.stderr, result
        return "promote refuses, although the partner has the intact page"
    assert network.wait_for_redundancy(url, 60), network.read_log("a")
    mount_point = network.mount_pool("host", url)
    contents = [try_read_file(f"{mount_point}/{name}") for name in ("older", "later")]
    return None if contents == [b"content"] * 2 else f"the files give {contents}"


run_test(test_promotion)
