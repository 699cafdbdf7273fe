#!/usr/bin/env python3
"""A server must run its other replicas while another program has the port of a moved one.

cache3 is added, and stops. Another program takes one of its ports, and cache3 starts again. Once
that program has ended, the pool must become redundant without a further start.

With --control, the port stays free.
"""
import subprocess
import sys

from harness.named_machines import run_test
from harness.waiting import wait_until

MACHINES = ["cache0", "cache1", "cache2"]
FIRST_PORT = 7468
LISTENER_PROGRAM = """
import socket, sys, time
listener = socket.create_server(("0.0.0.0", int(sys.argv[1])))
print("ready", flush=True)
time.sleep(200)
"""


def test(machines, is_control):
    url = machines.start_ring(MACHINES)
    machines.start_waiting_server("cache3", MACHINES)
    machines.run_change("machine", "add", url, "cache3")
    machines.stop_server("cache3")
    suffixes = [name.removeprefix("pool.") for name in machines.list_pool_files("cache3")]
    port = 0 if is_control else FIRST_PORT + min(map(int, filter(str.isdigit, suffixes)))
    command = [*machines.make_command("cache3")[:2], sys.executable, "-c", LISTENER_PROGRAM]
    program = machines.start_program([*command, str(port)], stdout=subprocess.PIPE)
    program.stdout.readline()
    machines.start_ring_server("cache3", MACHINES)

    def count_single_copies():
        return sum(member["copy_count"] != 2 for member in machines.get_members(url))

    if not wait_until(lambda: count_single_copies() <= 1, 30, 0.2):
        return "the other replicas do not start: " + machines.read_log("cache3", 1).strip()
    program.kill()
    if not machines.is_redundant_within(url, 20):
        return "the replica does not start after its port has become free"
    return None


run_test(test)
