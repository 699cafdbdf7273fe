#!/usr/bin/env python3
"""One machine of three exchanges no packets above 1,200 bytes with the hosts, as behind a router
with a wrong MTU. Its logs and the hosts' polls pass, so it keeps its primaries, while the reads of
every host from its partition fail with EIO.

The failure of one machine must fail no call (P6). --control drops all packets between them.
"""
import os
from concurrent.futures import ThreadPoolExecutor

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.verdict import SetupError

MACHINES = ["a", "b", "c"]
HOSTS = ["host0", "host1"]


def test(network, is_control):
    url = network.start_ring(MACHINES)
    mount_points = [network.mount_pool(host, url) for host in HOSTS]
    # The root's names of two hexadecimal digits rotate over the partitions.
    contents = {f"{index:02x}": os.urandom(30_000) for index in range(3)}
    for name, content in contents.items():
        write_file(f"{mount_points[0]}/{name}", content)
    if not network.wait_for_redundancy(url):
        raise SetupError("the pool is not redundant before the fault")

    pairs = [("a", host) for host in HOSTS]
    action = "drop" if is_control else "meta length > 1200 drop"
    network.set_blocked_pairs(pairs + [pair[::-1] for pair in pairs], action)
    expected = {f"{root}/{name}": contents[name] for root in mount_points for name in contents}
    with ThreadPoolExecutor(len(expected)) as executor:
        results = dict(zip(expected, executor.map(try_read_file, expected)))
    network.set_blocked_pairs([])
    failures = [f"{results[path]!r:.60}" for path in expected if results[path] != expected[path]]
    return f"{len(failures)} of {len(expected)} reads fail: {failures}" if failures else None


run_test(test, 100)
