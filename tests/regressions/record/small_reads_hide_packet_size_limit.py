#!/usr/bin/env python3
"""One machine of three exchanges no packets above 1,200 bytes with a host that writes 8 KiB and
reads 7 bytes in each partition. The reads succeed every 20 ms, so the host is never stalled, and
sends no probe. That machine does not hand over, and one writer stays blocked.

The calls must continue within 15 s (REP7). --control drops no packet.
"""
from harness.network_cluster import run_test
from packet_size_limit_steps import MACHINES, STALL_VERDICT, write_during_size_limit


def test(network, is_control):
    url = network.start_ring(MACHINES)
    nodes = [] if is_control else ["host"]
    versions = write_during_size_limit(network, url, nodes, 13, has_small_reads=True)
    return STALL_VERDICT if versions is None else None


run_test(test, 90)
