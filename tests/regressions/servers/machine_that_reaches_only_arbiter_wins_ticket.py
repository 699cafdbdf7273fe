#!/usr/bin/env python3
"""While one machine is cut off from its partner and from all hosts, no call fails.

Machine a of a ring of three is cut off from b and from the host, and still reaches c. The host
reaches b and c throughout. That is repeated up to eight times, each time after every member is
redundant. Expected: every write succeeds. With --control, a is cut off from c too.
"""
import os
import time

from harness.files import write_partitions
from harness.network_cluster import run_test


def test(network, is_control):
    url = network.start_ring(["a", "b", "c"])
    path = network.mount_pool("host", url, "--reconnect-timeout", "5s")
    for index in range(8):
        assert network.wait_for_redundancy(url)
        network.partition_nodes(["a"], ["b", "host"] + (["c"] if is_control else []))
        try:
            write_partitions(path, os.urandom(1 << 20))
        except OSError as error:
            print(network.read_log("a", 4) + network.read_log("host", 2))
            return f"in partition {index + 1}, a write failed with {error.strerror}"
        finally:
            network.set_blocked_pairs([])
        time.sleep(1)


run_test(test)
