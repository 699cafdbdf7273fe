#!/usr/bin/env python3
"""A machine that returns without its files restores redundancy, also during a move.

In the ring a,b,c, machine e has replaced b. While d catches up in order to replace c, e loses its
files, and starts again with the updated list a,e,d. Expected: every member is redundant within 25
s. With --control, c was restarted with the list a,e,c before the move.
"""
import os
import signal
import time

from harness.files import write_partitions
from harness.network_cluster import run_test
from harness.waiting import wait_until


def test(network, is_control):
    url = network.start_ring(["a", "b", "c"])
    write_partitions(network.mount_pool("host", url), os.urandom(1 << 20))
    network.stop_server("b")
    network.start_ring_server("e", ["a", "e", "c"])
    time.sleep(1)
    url = network.get_ring_url(["a", "e", "c"])
    assert network.wait_for_redundancy(url)
    if is_control:
        network.stop_server("c")
        network.start_ring_server("c", ["a", "e", "c"])
        time.sleep(1)
        assert network.wait_for_redundancy(url)

    machines = ["a", "e", "d"]
    network.start_ring_server("d", machines)
    assert wait_until(lambda: os.path.exists(network.get_pool_path("d") + ".1"), 10, 0.001)
    network.stop_server("e", signal.SIGKILL)
    for suffix in ("", ".1"):
        os.unlink(network.get_pool_path("e") + suffix)
    time.sleep(1)
    network.start_ring_server("e", machines)
    url = network.get_ring_url(machines)
    if not network.wait_for_redundancy(url, 25):
        output = network.run_command("operator", "status", url).stdout
        print(output[output.find("MEMBER"):] + network.read_log("e", 1))
        return "all four servers run, but after 25 s: " + output.splitlines()[-1]


run_test(test)
