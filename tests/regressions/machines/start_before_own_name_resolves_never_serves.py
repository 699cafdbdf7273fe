#!/usr/bin/env python3
"""After `poolfs machine add`, a server that starts before its own name resolves never serves.

All machines of a durable pool lose power, and the name service returns 2 s after them. Each server
then logs that it has no replica, and that each of its current files "is outdated ...; remove it".
It neither exits nor looks for its name again, so the pool stays stopped. The script restarts a
server that exits, as poolfs-replica@.service does.

With --control, no machine is added, and the same start succeeds.
"""
import signal
import time

from harness.named_machines import list_bad_files, run_test, write_files

FIRST_MACHINES = ["cache0", "cache1", "cache2"]
NAMES = [f"entry{index}" for index in range(24)]


def test(machines, is_control):
    url = machines.start_ring(FIRST_MACHINES)
    write_files(machines.mount_pool("writer", url), NAMES)
    machines.unmount_pool("writer")
    nodes = list(FIRST_MACHINES)
    if not is_control:
        nodes.append("cache3")
        machines.start_waiting_server("cache3", FIRST_MACHINES)
        machines.run_change("machine", "add", url, "cache3")

    def restart_exited_servers():
        for node in nodes:
            if machines.servers[node].poll() is not None:
                machines.start_ring_server(node, FIRST_MACHINES)

    for node in nodes:
        machines.servers[node].send_signal(signal.SIGKILL)
    for node in nodes:
        machines.servers[node].wait(20)
    machines.write_hosts_file(hidden_names=nodes)
    restart_exited_servers()
    time.sleep(2)
    machines.write_hosts_file()

    deadline, is_redundant = time.monotonic() + 25, False
    while not is_redundant and time.monotonic() < deadline:
        restart_exited_servers()
        is_redundant = machines.is_redundant_within(url, 1)
    bugs = []
    advice = [
        line
        for node in nodes
        for line in machines.read_log(node, 1000).splitlines()
        if "remove it" in line
    ]
    if advice:
        print(machines.read_log("cache0", 6))
        bugs.append(f"the servers advise the removal of {len(advice)} of the 12 current files")
    if not is_redundant:
        print(machines.run_command("operator", "status", url).stderr)
        return ["the pool is still stopped 25 s after the names resolve again", *bugs]
    return "files are lost" if list_bad_files(machines.mount_pool("reader", url), NAMES) else bugs


run_test(test, is_durable=True)
