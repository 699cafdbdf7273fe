#!/usr/bin/env python3
"""One bit flips in the replica record of the only current copy while all servers are stopped.

Neither the restart nor the `promote --force` that poolfs then offers may destroy that copy.
The bit is in `log_id`, which a sole file does not use. --control flips no bit.
"""
import os
import signal

from harness.files import write_file
from harness.ring_cluster import run_test

LOG_ID_OFFSET = 2088


def count_markers(path, marker):
    with open(path, "rb") as file:
        return file.read().count(marker)


def test(ring, is_control):
    path = ring.mount_pool()
    ring.stop_server(1, signal.SIGTERM)  # It has the backup of member 0.
    marker = os.urandom(32)
    write_file(path + "/file", (marker + bytes(4064)) * 6000)
    ring.mounts[0][0].terminate()
    ring.mounts[0][0].wait(15)
    ring.stop_server(0, signal.SIGTERM)
    ring.stop_server(2, signal.SIGTERM)
    expected_count = count_markers(ring.get_pool_path(0), marker)
    assert expected_count > 0
    if not is_control:
        with open(ring.get_pool_path(0), "r+b") as file:
            byte = os.pread(file.fileno(), 1, LOG_ID_OFFSET)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 4]), LOG_ID_OFFSET)
    for index in range(3):
        ring.start_server(index)
    if not ring.wait_for_redundancy(8):
        message = ring.run_command("promote", ring.url).stderr
        print(message)
        if "--force promotes" in message:
            print(ring.run_command("promote", ring.url, "--force").stdout)
            ring.wait_for_redundancy(8)
    count = count_markers(ring.get_pool_path(0), marker)
    if count < expected_count:
        return f"the only copy of member 0 has {count} of {expected_count} confirmed blocks"
    return None


run_test(test)
