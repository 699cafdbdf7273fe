#!/usr/bin/env python3
"""One machine of three cannot send packets above 1,200 bytes to the other servers, but can to the
hosts. A host's request lets it claim without the large exchange with the arbiter, so it wins
against its healthy partners. Its replacement then needs `promote --force`, and loses changes.

Only one machine ever fails, so every confirmed write must survive (P6, REP1).
--control drops no packet.
"""
import os
import shutil
import signal

from harness.files import try_read_file
from harness.network_cluster import run_test
from packet_size_limit_steps import MACHINES, STALL_VERDICT, write_during_size_limit


def test(network, is_control):
    url = network.start_ring(MACHINES)
    versions = write_during_size_limit(network, url, [] if is_control else ["b", "c"], 5)
    if versions is None:
        return STALL_VERDICT

    network.stop_server("a", signal.SIGKILL)
    shutil.rmtree(os.path.dirname(network.get_pool_path("a")))
    os.mkdir(os.path.dirname(network.get_pool_path("a")))
    network.set_blocked_pairs([])
    network.start_ring_server("a", MACHINES)
    if network.wait_for_redundancy(url, 10):
        return None
    print(network.run_command("operator", "promote", url, "--force").stdout, end="")
    network.wait_for_redundancy(url, 5)
    reader = network.try_mount("reader", url)
    if reader is None:
        return "the pool needs `promote --force`, and refuses mounts: " + network.read_log(
            "reader", 1).strip()
    for path, version in versions.items():
        content = try_read_file(f"{reader}/{os.path.basename(path)}")
        if not isinstance(content, bytes) or int.from_bytes(content[:8], "little") < version:
            return "the pool needs `promote --force`, and has lost confirmed writes"
    return "the pool needs `promote --force` after the failure of one machine"


run_test(test, 90)
