#!/usr/bin/env python3
"""The procedure "Add the second copy to a pool" fails for a pool with two partitions.

docs/operations/replication.md says: stop its servers, and start the `--machines` command on them
and on further machines. Every server with a file exits with "--partitions is 2, but each of the 3
machines needs one", and two machines are refused too. A pool of N partitions refuses any further
machine.

With --control, the pool has no partitions, and the same steps succeed.
"""
from harness.processes import run_checked
from harness.waiting import wait_or_fail
from harness.named_machines import list_bad_files, run_test, write_files

MACHINES = ["cache0", "cache1", "cache2"]
NAMES = [f"entry{index}" for index in range(24)]
MKFS_OPTIONS = ("--size", "192M", "--max-hosts", "8")


def test(machines, is_control):
    machines.register_machines(MACHINES)
    first_nodes = MACHINES[:1] if is_control else MACHINES[:2]
    if is_control:
        run_checked(machines.binary, "mkfs", machines.get_pool_path("cache0"), *MKFS_OPTIONS)
    else:
        machines.make_partitions(first_nodes, *MKFS_OPTIONS)
    for node in first_nodes:
        machines.start_single_server(node)
        wait_or_fail(lambda: "listening on" in machines.read_log(node), 20, node)
    first_url = "tcp://" + ",".join(map(machines.get_endpoint, first_nodes))
    write_files(machines.mount_pool("writer", first_url), NAMES)
    machines.unmount_pool("writer")
    for node in first_nodes:
        machines.stop_server(node)

    for node in MACHINES:
        machines.start_ring_server(node, MACHINES)
    url = machines.get_ring_url(MACHINES)
    if not machines.is_redundant_within(url, 20):
        return "the pool gets no second copy: " + machines.read_log("cache0", 1).strip()
    return "files are lost" if list_bad_files(machines.mount_pool("reader", url), NAMES) else None


run_test(test)
