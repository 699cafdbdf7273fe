#!/usr/bin/env python3
"""A server without a peer serves a truncated copy of a grown member, and nothing reports it.

A grown pool returns to one copy. One stopped member moves, as docs/operations/partitions.md
permits, and its copy is interrupted at three quarters. The server starts, and `status` and `fsck`
succeed, so the operator has no reason to keep the original. Reads of the missing blocks fail.

With --control, the pool has the same size without a growth, and the copy is refused.
"""
import os

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.processes import run_checked
from harness.verdict import SetupError
from harness.waiting import wait_until

MACHINES = ["a", "b", "c"]
CONTENTS = {f"cache/file{index}": os.urandom(300000) for index in range(520)}


def test(network, is_control):
    url = network.start_ring(MACHINES, size="192M" if is_control else "48M")
    if not is_control and network.run_command("operator", "grow", url, "--size", "192M").returncode:
        raise SetupError("`poolfs grow` has failed")
    mount_point = network.mount_pool("writer", url)
    network.run_local_command("cache", "create", f"{mount_point}/cache")
    for name, content in CONTENTS.items():
        write_file(f"{mount_point}/{name}", content)
    network.unmount_pool("writer")
    for node in MACHINES:
        network.stop_server(node)
    for path in map(network.get_pool_path, MACHINES):
        run_checked(network.binary, "fsck", "--accept", "--force", path)
        os.unlink(f"{path}.1")

    path = network.get_pool_path("b")
    os.truncate(path, os.path.getsize(path) * 3 // 4)
    for node in MACHINES:
        network.start_single_server(node)
    url = "tcp://" + ",".join(map(network.get_endpoint, MACHINES))
    if not wait_until(lambda: network.run_command("operator", "status", url).returncode == 0, 5):
        print(network.read_log("b"), end="")
        return None
    check_status = network.run_command("operator", "fsck", url).returncode
    mount_point = network.try_mount("reader", url, "--reconnect-timeout", "1s")
    if mount_point is None:
        return None
    lost_count = sum(try_read_file(f"{mount_point}/{name}") != content
                     for name, content in CONTENTS.items())
    print(network.read_log("reader", 2), end="")
    return (f"the truncated file is served, `fsck` exits with {check_status}, and {lost_count} of "
            f"{len(CONTENTS)} files are unreadable")


run_test(test, timeout=95)
