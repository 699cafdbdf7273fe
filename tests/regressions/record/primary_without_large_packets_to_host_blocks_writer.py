#!/usr/bin/env python3
"""One machine of three exchanges no packets above 1,200 bytes with a host that writes 8 KiB through
open descriptors to each partition. The host's heartbeats still succeed, and must not hide that.

The calls must continue within 15 s (REP7). --control drops no packet.
"""
from harness.network_cluster import run_test
from packet_size_limit_steps import MACHINES, STALL_VERDICT, write_during_size_limit


def test(network, is_control):
    url = network.start_ring(MACHINES)
    versions = write_during_size_limit(network, url, [] if is_control else ["host"], 13)
    return STALL_VERDICT if versions is None else None


run_test(test, 90)
