#!/usr/bin/env python3
"""`machine add` begins although another program has the ports of the new machine's replicas.

The command should refuse and change nothing, or the move should succeed. It records a move instead,
the new server exits at each start, and the command waits without end.

With --control, the ports are free.
"""
import subprocess
import sys

from harness.waiting import wait_until
from harness.named_machines import run_test

MACHINES = ["cache0", "cache1", "cache2"]
LISTENER_PROGRAM = """
import socket, time
listeners = [socket.create_server(("0.0.0.0", port)) for port in range(7472, 7478)]
print("ready", flush=True)
time.sleep(200)
"""


def test(machines, is_control):
    url = machines.start_ring(MACHINES)
    machines.start_waiting_server("cache3", MACHINES)
    if not is_control:
        prefix = machines.make_command("cache3")[:2]
        command = [*prefix, sys.executable, "-c", LISTENER_PROGRAM]
        machines.start_program(command, stdout=subprocess.PIPE).stdout.readline()
    arguments = ("machine", "add", url, "cache3")
    command = machines.start_process("operator", *arguments, log_name="command")
    has_ended = wait_until(lambda: command.poll() is not None, 40)
    is_listed = any(entry["machine"].startswith("cache3") for entry in machines.list_machines(url))
    if has_ended and is_listed == (command.returncode == 0):
        return None
    print(machines.read_log("command", 1) + machines.read_log("cache3", 1))
    exit_status = machines.servers["cache3"].poll()
    return f"the command has recorded a move that cannot end; cache3's exit status: {exit_status}"


run_test(test)
