#!/usr/bin/env python3
"""No scrub of a running durable replica reads the metadata on its disk.

A page with name records is damaged in the image of one running replica. `fsck --repair` verifies
only the server's copy in memory, and reports a consistent pool. Later all machines lose power, and
the partner's disk does not return. The documented `promote --force` then serves the damaged page,
although an intact copy was available during the repair.

With --control, the damaged page has file data, which the same command repairs.
"""
import os
import shutil
import signal
import tempfile

from harness.files import read_file, try_read_file, write_file
from harness.network_cluster import run_test
from harness.verdict import SetupError

MACHINES = ["a", "b", "c"]
PAGE_SIZE = 4096
CONTENTS = {f"cache/object-{index:04}": os.urandom(PAGE_SIZE) for index in range(900)}


def restart_servers(network, signal_number, erased_machine=None):
    for node in MACHINES:
        network.servers[node].send_signal(signal.SIGSTOP if erased_machine else signal_number)
    for node in MACHINES:
        network.stop_server(node, signal_number)
    if erased_machine:
        shutil.rmtree(os.path.dirname(network.get_pool_path(erased_machine)))
    for node in MACHINES:
        network.start_ring_server(node, MACHINES, size="96M")


def find_loss(network, is_control):
    url = network.start_ring(MACHINES, size="96M")
    mount_point = network.mount_pool("writer", url)
    network.run_local_command("cache", "create", f"{mount_point}/cache")
    for name, content in CONTENTS.items():
        write_file(f"{mount_point}/{name}", content)
    network.unmount_pool("writer")
    restart_servers(network, signal.SIGTERM)  # Writes all changes to the images.
    if not network.wait_for_redundancy(url, 30):
        raise SetupError("the pool is not redundant")

    image = read_file(network.get_pool_path("a"))
    patterns = [content if is_control else os.path.basename(name).encode()
                for name, content in list(CONTENTS.items())[400:500]]
    offset = next(offset for offset in map(image.find, patterns) if offset >= 0)
    with open(network.get_pool_path("a"), "r+b") as file:
        file.seek(offset - offset % PAGE_SIZE)
        file.write(bytes(PAGE_SIZE))
        file.flush()
        os.fsync(file.fileno())
    result = network.run_command("operator", "fsck", "--repair", url)
    print(*(line for line in result.stdout.splitlines() if "repaired" in line or url in line))

    restart_servers(network, signal.SIGKILL, erased_machine="b")
    if not network.wait_for_redundancy(url, 6):
        result = network.run_command("operator", "promote", "--force", url)
        print(result.stdout + result.stderr, end="")
        network.wait_for_redundancy(url, 20)
    mount_point = network.mount_pool("reader", url)
    lost_count = sum(try_read_file(f"{mount_point}/{name}") != content
                     for name, content in CONTENTS.items())
    return lost_count and f"{lost_count} of {len(CONTENTS)} confirmed files are lost"


def test(network, is_control):
    disk_directory = tempfile.mkdtemp(dir="/tmp")

    def get_pool_path(node):
        os.makedirs(f"{disk_directory}/{node}", exist_ok=True)
        return f"{disk_directory}/{node}/pool"

    network.get_pool_path = get_pool_path
    try:
        return find_loss(network, is_control)
    finally:
        shutil.rmtree(disk_directory, ignore_errors=True)


run_test(test, timeout=95)
