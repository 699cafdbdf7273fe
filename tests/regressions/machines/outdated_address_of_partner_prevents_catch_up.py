#!/usr/bin/env python3
"""A machine must catch up after the name service has briefly given its name another address.

While cache1 is stopped, its name resolves to the address of cache2 for 3 s, as an outdated answer
can after containers have exchanged addresses. The other servers connect to cache2 under that name,
and reach replicas of other partitions. They must resolve the name again once it is right.

With --control, the name does not resolve for that time.
"""
import time

from harness.named_machines import run_test

MACHINES = ["cache0", "cache1", "cache2"]


def test(machines, is_control):
    url = machines.start_ring(MACHINES)
    machines.stop_server("cache1")
    addresses = machines.addresses_by_name
    own_address, addresses["cache1"] = addresses["cache1"], addresses["cache2"]
    machines.write_hosts_file(["cache1"] if is_control else [])
    time.sleep(3)
    addresses["cache1"] = own_address
    machines.write_hosts_file()
    machines.start_ring_server("cache1", MACHINES)
    if machines.is_redundant_within(url, 30):
        return None
    print(machines.run_command("operator", "status", url).stdout)
    return "the pool is not redundant 30 s after the name was corrected"


run_test(test)
