#!/usr/bin/env python3
"""A file must stay readable if one of its data blocks is damaged in the primary and intact in the
backup. One bit is flipped in the running primary. --control flips the bit in the backup.
"""
import errno
import os

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.records import write_bytes
from scenario_steps import start_peer_pair


def test_read(network, is_control):
    url = start_peer_pair(network)
    content = os.urandom(64 << 10)
    write_file(network.mount_pool("host", url) + "/result", content)
    network.unmount_pool("host")
    path = network.get_pool_path("b" if is_control else "a")
    write_bytes(path, try_read_file(path).index(content[:4096]), bytes([content[0] ^ 1]))
    result = try_read_file(network.mount_pool("host", url) + "/result")
    if isinstance(result, OSError):
        return f"the backup is intact, but the read gives {errno.errorcode[result.errno]}"
    return None if result == content else "the read gives wrong bytes"


run_test(test_read)
