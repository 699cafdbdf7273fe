#!/usr/bin/env python3
"""`machine remove` stops after its first move if the removed machine reaches no server, but answers
it.

cache1 is cut off from the other servers and the hosts, so four partitions have one copy. The
operator's machine still reaches it, as through a management network. The command copies one
replica, and then waits without end for cache1 to stop that replica. It names no cause, and three
partitions keep one copy.

With --control, the operator's machine does not reach cache1 either.
"""
from harness.verdict import SetupError
from harness.waiting import wait_until
from harness.named_machines import run_test

MACHINES = ["cache0", "cache1", "cache2"]


def test(machines, is_control):
    url = machines.start_ring(MACHINES)
    machines.start_waiting_server("cache3", MACHINES)
    other_nodes = ["cache0", "cache2", "cache3"] + (["operator"] if is_control else [])
    machines.partition_nodes(["cache1"], other_nodes)

    def list_single_copies():
        members = machines.get_members(url)
        return [member["index"] for member in members if member["copy_count"] == 1]

    if not wait_until(lambda: len(list_single_copies()) == 4, 20, 0.2):
        raise SetupError("no failover: " + machines.read_log("cache0"))
    arguments = ("machine", "remove", url, "cache1", "--add", "cache3")
    command = machines.start_process("operator", *arguments, log_name="command")
    if wait_until(lambda: command.poll() is not None, 60):
        if command.returncode != 0:
            raise SetupError("the command failed: " + machines.read_log("command"))
        return None
    print(machines.read_log("command", 2))
    return f"the command still waits after 60 s; partitions with one copy: {list_single_copies()}"


run_test(test)
