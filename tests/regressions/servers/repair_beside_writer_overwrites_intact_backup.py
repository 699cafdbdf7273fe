#!/usr/bin/env python3
"""`fsck --repair` must restore a damaged page of a primary from its intact backup, also
while a host writes other files.

One bit of the block checksum of `old` is flipped in the primary's file. During the catch-up that
the repair starts, a host creates another file, whose block checksum is in the same page.
Expected: `old` is readable afterwards. --control writes after the repair.
"""
import os
import struct

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.waiting import wait_until

BLOCK_SIZE = 4096
MAX_FILE_COUNT = 1000
# A catch-up compares 16 MiB in each round trip, and the block checksums are at the end of the file.
POOL_SIZE = "256M"
BACKUP_DELAY = 0.2


def read_bytes(path, offset, size):
    with open(path, "rb") as file:
        return os.pread(file.fileno(), size, offset)


def find_checksum_offset(path, content):
    image = try_read_file(path)
    record_count, block_count = struct.unpack_from("<2Q", image, 168)
    record_heap = (4096 + struct.unpack_from("<Q", image, 136)[0] + 4095) // 4096 * 4096
    data_heap = (record_heap + record_count * 192 + 4095) // 4096 * 4096
    trailer = struct.unpack_from("<Q", image, 2064)[0]
    block_index = (image.index(content) - data_heap) // BLOCK_SIZE
    return (trailer - block_count * 8) // 256 * 256 + block_index * 8


def write_files_until_page_changes(root, pool, offset):
    """Returns at the first file whose block checksum is in the page of `offset`."""
    page_offset = offset // BLOCK_SIZE * BLOCK_SIZE
    initial_page = read_bytes(pool, page_offset, BLOCK_SIZE)
    for index in range(MAX_FILE_COUNT):
        write_file(f"{root}/new{index}", os.urandom(BLOCK_SIZE))
        if read_bytes(pool, page_offset, BLOCK_SIZE) != initial_page:
            return
    raise RuntimeError(f"{MAX_FILE_COUNT} files did not change the page at {page_offset}")


def count_catch_ups(network):
    return sum(network.read_log(node, 1000).count("is now joining") for node in "ab")


def test(network, is_control):
    primary, backup = network.get_pool_path("a"), network.get_pool_path("b")
    network.run_local_command("mkfs", primary, "--size", POOL_SIZE).check_returncode()
    network.start_arbiter("c")
    for node, peer in ("ab", "ba"):
        network.start_peer_server(node, peer, "c", "--failover-timeout", "30s")
    url = network.get_ring_url(["a", "b"])
    assert network.wait_for_redundancy(url, 90), network.read_log("a")
    root = network.mount_pool("host", url)
    content = os.urandom(BLOCK_SIZE)
    for index in range(8):  # Later blocks come from the reservation that these files leave.
        write_file(f"{root}/earlier{index}", os.urandom(BLOCK_SIZE))
    write_file(root + "/old", content)

    offset = find_checksum_offset(primary, content)
    intact_byte = read_bytes(backup, offset, 1)
    with open(primary, "r+b", 0) as file:
        os.pwrite(file.fileno(), bytes([intact_byte[0] ^ 1]), offset)
    network.delay_packets("b", BACKUP_DELAY)
    catch_up_count = count_catch_ups(network)
    repair = network.start_process("operator", "fsck", "--repair", url, log_name="repair")
    wait_until(lambda: count_catch_ups(network) > catch_up_count or repair.poll() is not None, 90)
    if not is_control:
        write_files_until_page_changes(root, primary, offset)
    network.run_in_router("ip", "rule", "delete", "table", "100")  # Ends the delay.
    repair.wait()
    if is_control:
        write_files_until_page_changes(root, primary, offset)
    print(network.read_log("repair", 20) + network.read_log("a"))
    result = try_read_file(root + "/old")
    if result != content:
        return (
            f"the backup was intact, but after `fsck --repair` (exit status {repair.returncode}) "
            f"the read gives {result!r:.60}"
        )


run_test(test, timeout=280)
