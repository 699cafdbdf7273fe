#!/usr/bin/env python3
"""REP4: a running mount finds replacements with new names, also if it was paused meanwhile.

Machines a and b of the ring a,b,c are replaced in turn while a mount's daemon is stopped. Expected:
the mount then reads its file. With --control, only a is replaced.
"""
import os
import signal

from servers_harness import read_file, run_test, write_file


def test(network, is_control):
    machines = ["a", "b", "c"]
    options = ("--failover-timeout", "1h")
    path = network.mount_pool("host", network.start_ring(machines, *options))
    content = os.urandom(1 << 20)
    write_file(path + "/file", content)
    network.daemons["host"].send_signal(signal.SIGSTOP)
    try:
        for index, node in enumerate(["d"] if is_control else ["d", "e"]):
            network.stop_server(machines[index], signal.SIGKILL)
            machines[index] = node
            network.start_ring_server(node, machines, *options)
            assert network.wait_for_redundancy(network.get_ring_url(machines), 40)
    finally:
        network.daemons["host"].send_signal(signal.SIGCONT)
    result = read_file(path + "/file")
    if result != content:
        return f"the read gives {result!r:.40}: {network.read_log('host', 1).strip()}"


run_test(test)
