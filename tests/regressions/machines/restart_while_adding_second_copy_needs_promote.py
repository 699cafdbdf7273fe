#!/usr/bin/env python3
"""One restart during the addition of a second copy stops a pool that has been replicated before.

A pair returns to one copy, and hosts use that. Later it gets a second copy again. The server with
the only file is restarted before the new server has received a log: in a large pool, that one
allocates and reads its new file for minutes. Both servers run, but neither ever gets a role.

With --control, the pool has never had a second copy.
"""
import os
import shutil
import signal

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.processes import run_checked
from harness.verdict import SetupError
from harness.waiting import wait_or_fail


def test(network, is_control):
    path = network.get_pool_path("a")
    run_checked(network.binary, "mkfs", path, "--size", "1G", "--max-hosts", "8")
    network.start_arbiter("arbiter")
    if not is_control:
        network.start_peer_server("a", "old", "arbiter")
        network.start_peer_server("old", "a", "arbiter")
        if not network.wait_for_redundancy(network.get_ring_url(["a", "old"])):
            raise SetupError("the pair is not redundant")
        for node in ("old", "a"):
            network.stop_server(node)
        shutil.rmtree(os.path.dirname(network.get_pool_path("old")))
        run_checked(network.binary, "fsck", "--accept", "--force", path)
    url = network.get_ring_url(["a"])
    network.start_single_server("a")
    wait_or_fail(lambda: network.run_command("operator", "status", url).returncode == 0, 20, "a")
    write_file(network.mount_pool("writer", url) + "/file", b"content")
    network.unmount_pool("writer")
    network.stop_server("a")

    os.truncate(network.get_path("a.log"), 0)
    network.start_peer_server("a", "b", "arbiter")
    network.start_peer_server("b", "a", "arbiter")
    wait_or_fail(lambda: "is now primary" in network.read_log("a"), 20, "a primary", 0.001)
    network.stop_server("a", signal.SIGKILL)
    if "is now joining" in network.read_log("b"):
        raise SetupError("the restart came after the begin of the join")
    network.start_peer_server("a", "b", "arbiter")
    url = network.get_ring_url(["a", "b"])
    if not network.wait_for_redundancy(url, 20):
        print(network.run_command("operator", "status", url).stdout)
        return "the pool has no primary, although both servers run and no file is lost"
    if try_read_file(network.mount_pool("reader", url) + "/file") != b"content":
        return "the file is lost"


run_test(test, timeout=95)
