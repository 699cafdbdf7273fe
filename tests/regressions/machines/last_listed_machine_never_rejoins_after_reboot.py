#!/usr/bin/env python3
"""One reboot keeps a machine out for good if it is the last one of the original list.

docs/operations/machines.md: "Nobody edits `--machines` or a mount's URL", until "you stop the last
machine that they name". Two of the three listed machines of a pool in memory are replaced. The
third reboots, and runs its usual command. Its partners poll it, but it never gets the machine table
from them. Its partitions keep one copy, and every new mount and command with the URL fails.

With --control, only one machine is replaced.
"""
import os
import signal

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail

LISTED_MACHINES = ["cache0", "cache1", "cache2"]


def replace_machine(network, url, old_node, node):
    endpoint = network.get_endpoint(node)
    network.start_ring_server(node, LISTED_MACHINES, "--this-machine", endpoint)
    wait_or_fail(lambda: "listening on" in network.read_log(node), 20, f"the start of {node}")
    result = network.run_command("operator", "machine", "remove", url,
                                 network.get_endpoint(old_node), "--add", endpoint)
    if result.returncode != 0:
        raise SetupError(result.stderr)
    network.stop_server(old_node)


def test(network, is_control):
    url = network.start_ring(LISTED_MACHINES)
    write_file(network.mount_pool("writer", url) + "/file", b"content")
    replace_machine(network, url, "cache1", "cache3")
    if not is_control:
        replace_machine(network, url, "cache2", "cache4")
    if not network.wait_for_redundancy(url):
        raise SetupError("the pool is not redundant")

    network.stop_server("cache0", signal.SIGKILL)
    for entry in os.scandir(os.path.dirname(network.get_pool_path("cache0"))):
        os.unlink(entry.path)
    network.start_ring_server("cache0", LISTED_MACHINES)
    is_redundant = network.wait_for_redundancy(url, 20)
    mount_point = network.try_mount("reader", url, "--reconnect-timeout", "2s")
    if not is_redundant or mount_point is None:
        print(network.read_log("cache0", 5) + network.read_log("reader", 1), end="")
        return "cache0 has not rejoined after 20 s" + ", and a new mount fails" * (not mount_point)
    if try_read_file(f"{mount_point}/file") != b"content":
        return "the file is lost"


run_test(test, timeout=95)
