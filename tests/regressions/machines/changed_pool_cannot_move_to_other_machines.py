#!/usr/bin/env python3
"""After one `poolfs machine` command, a copy of all files starts on no machine of another name.

docs/operations/partitions.md: "To back up or move a pool, stop all servers, and then copy all
files." One machine of a pool is replaced. Later all servers stop cleanly, and each directory is
copied to a new machine, as in the restore of a backup. The new servers list the new machines.
They serve nothing, and log "is outdated ...; remove it" for each file of the pool. Neither
`promote --force` nor `machine remove --add` helps.

With --control, no `poolfs machine` command precedes the move.
"""
import os
import subprocess

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail

NEW_MACHINES = ["new0", "new1", "new2"]
CONTENTS = {f"{index:02x}": os.urandom(20000) for index in range(30)}


def test(network, is_control):
    machines = ["old0", "old1", "old2"]
    url = network.start_ring(machines)
    mount_point = network.mount_pool("writer", url)
    for name, content in CONTENTS.items():
        write_file(f"{mount_point}/{name}", content)
    network.unmount_pool("writer")
    if not is_control:
        network.start_ring_server("old3", machines, "--this-machine", network.get_endpoint("old3"))
        wait_or_fail(lambda: "listening on" in network.read_log("old3"), 20, "the start of old3")
        result = network.run_command("operator", "machine", "remove", url,
                                     network.get_endpoint("old2"),
                                     "--add", network.get_endpoint("old3"))
        if result.returncode != 0:
            raise SetupError(result.stderr)
        machines[2] = "old3"
    for node in network.servers:
        network.stop_server(node)

    for old_node, node in zip(machines, NEW_MACHINES):
        source, target = (os.path.dirname(network.get_pool_path(name)) for name in (old_node, node))
        subprocess.run(["cp", "-a", f"{source}/.", target], check=True)
    for node in NEW_MACHINES:
        network.start_ring_server(node, NEW_MACHINES)
    url = network.get_ring_url(NEW_MACHINES)
    if not network.wait_for_redundancy(url, 6):
        result = network.run_command("operator", "promote", "--force", url)
        print(result.stdout + result.stderr, end="")
    if not network.wait_for_redundancy(url, 10):
        logs = "".join(network.read_log(node, 1000) for node in NEW_MACHINES)
        print(logs, end="")
        return (f"the copied pool does not start, and its servers advise the removal of "
                f"{logs.count('remove it')} of its 6 files")
    mount_point = network.mount_pool("reader", url)
    lost_count = sum(try_read_file(f"{mount_point}/{name}") != content
                     for name, content in CONTENTS.items())
    return lost_count and f"{lost_count} files are lost"


run_test(test, timeout=95)
