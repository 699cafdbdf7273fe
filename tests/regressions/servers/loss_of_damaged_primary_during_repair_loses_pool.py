#!/usr/bin/env python3
"""The loss of the one faulty machine during `fsck --repair` must not lose the pool (P6).

One bit of file data is flipped in the primary. During the catch-up that the repair starts, that
server is killed, and it starts again without its file, as after a reboot. The backup's machine
never fails. Expected: the files are readable, without an operator's help.
--control loses the primary after the same damage, without a repair.
"""
import mmap
import os
import signal

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.waiting import wait_until

# A catch-up compares 16 MiB in each round trip, so it takes at least 3.2 s.
POOL_SIZE = "256M"
BACKUP_DELAY = 0.2


def count_catch_ups(network):
    return sum(network.read_log(node, 1000).count("is now joining") for node in "ab")


def test(network, is_control):
    primary = network.get_pool_path("a")
    network.run_local_command("mkfs", primary, "--size", POOL_SIZE).check_returncode()
    options = ("--failover-timeout", "30s")
    network.start_arbiter("c")
    for node, peer in ("ab", "ba"):
        network.start_peer_server(node, peer, "c", *options)
    url = network.get_ring_url(["a", "b"])
    assert network.wait_for_redundancy(url, 90), network.read_log("a")
    root = network.mount_pool("host", url)
    files = {name: os.urandom(4096) for name in ("damaged", "other")}
    for name, content in files.items():
        write_file(f"{root}/{name}", content)
    network.unmount_pool("host")
    with open(primary, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[memory.find(files["damaged"])] ^= 1

    if not is_control:
        network.delay_packets("b", BACKUP_DELAY)
        previous_count = count_catch_ups(network)
        repair = network.start_process("operator", "fsck", "--repair", url, log_name="repair")
        wait_until(
            lambda: count_catch_ups(network) > previous_count or repair.poll() is not None, 90
        )
        repair.kill()
    network.stop_server("a", signal.SIGKILL)
    os.unlink(primary)
    if not is_control:
        network.run_in_router("ip", "rule", "delete", "table", "100")  # Ends the delay.
    network.start_peer_server("a", "b", "c", *options)
    if not network.wait_for_redundancy(url, 120):
        return "the member has not recovered; the intact server logs: " + network.read_log("b")
    root = network.mount_pool("host", url)
    if {name: try_read_file(f"{root}/{name}") for name in files} != files:
        return "a file is not readable"


run_test(test, timeout=280)
