#!/usr/bin/env python3
"""The loss of one server machine fails no call, and a killed daemon can be mounted again.

A mount daemon is killed and started again, 30 ms from a ring of three machines. One server is
killed while the new daemon recovers its predecessor's record. Expected: the mount waits for the
failover, and succeeds. With --control, the server is killed one second before the mount starts.
"""
import threading
import time

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.waiting import wait_until


def test(network, is_control):
    url = network.start_ring(["a", "b", "c"])
    write_file(network.mount_pool("host", url) + "/file", b"content")
    network.daemons["host"].kill()
    network.daemons["host"].wait(10)
    network.delay_packets("host", 0.03)

    def kill_server_at_revocation():
        wait_until(lambda: "revoked incarnation" in network.read_log("a"), 15, 0.002)
        network.servers["c"].kill()

    if is_control:
        network.servers["c"].kill()
        time.sleep(1)
    else:
        threading.Thread(target=kill_server_at_revocation, daemon=True).start()
    path = network.try_mount("host", url)
    if path is None:
        return "the mount failed: " + network.read_log("host", 1).strip()
    return None if try_read_file(path + "/file") == b"content" else "the file is unreadable"


run_test(test)
