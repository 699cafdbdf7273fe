#!/usr/bin/env python3
"""The path to a pair's arbiter drops packets above 1,400 bytes, as a tunnel to a third site does
without path MTU discovery. The periodic polls of the arbiter are small, so `status` shows the
member as redundant. Each claim begins with a request of 9 KiB, so no failover succeeds.

A redundant member must survive the failure of one server (REP1), or `status` must warn (REP6).
--control drops no packet. --backup kills the backup instead of the primary.
"""
import contextlib
import signal
import sys
import threading
import time

from harness.files import write_file
from harness.network_cluster import run_test
from harness.processes import run_checked
from harness.verdict import SetupError

FAILOVER_TIMEOUT = 15


def test(network, is_control):
    pairs = [(node, "arbiter") for node in "ab"] + [("arbiter", node) for node in "ab"]
    network.set_blocked_pairs([] if is_control else pairs, "meta length > 1400 drop")
    run_checked(network.binary, "mkfs", network.get_pool_path("a"), "--size", "64M")
    network.start_arbiter("arbiter")
    network.start_peer_server("a", "b", "arbiter")
    network.start_peer_server("b", "a", "arbiter")
    url = network.get_ring_url(["a", "b"])
    network.wait_for_redundancy(url)
    time.sleep(8)
    members = network.get_members(url)
    if not members:
        raise SetupError("the pool does not answer: " + network.read_log("a"))
    if not members[0]["is_redundant"]:
        if is_control:
            raise SetupError("the pool is not redundant: " + network.read_log("a"))
        return None
    mount_point = network.mount_pool("host", url)
    write_file(f"{mount_point}/before", b"content")

    role = "backup" if "--backup" in sys.argv else "primary"
    addresses = {replica["role"]: replica["address"] for replica in members[0]["replicas"]}
    killed_node, other_node = "ab" if addresses[role] == network.get_endpoint("a") else "ba"
    network.stop_server(killed_node, signal.SIGKILL)
    written_event = threading.Event()

    def write_after_failure():
        with contextlib.suppress(OSError):
            write_file(f"{mount_point}/after", b"content")
            written_event.set()

    threading.Thread(target=write_after_failure, daemon=True).start()
    if written_event.wait(FAILOVER_TIMEOUT):
        return None
    print(network.read_log(other_node), end="")
    return f"a redundant member does not serve {FAILOVER_TIMEOUT} s after the kill of its {role}"


run_test(test, 90)
