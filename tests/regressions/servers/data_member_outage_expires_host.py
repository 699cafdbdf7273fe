#!/usr/bin/env python3
"""NET16: the outage of a member other than 0 expires no host.

Member 1 of two is restarted once, and later stopped. While a lock holder's read waits
for it, that host's connections to member 0 are reset for 0.5 s. The lease is 3 s. Expected: the
host keeps its flock. With --control, the earlier restart is left out.
"""
import fcntl
import os
import threading
import time

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.waiting import wait_until


def test(network, is_control):
    network.make_partitions(["a", "b"], "--size", "128M", "--max-hosts", "8", "--lease", "3s")
    network.start_single_server("a")
    network.start_single_server("b")
    time.sleep(0.5)
    url = f"tcp://{network.get_endpoint('a')},{network.get_endpoint('b')}"
    holder_path, other_path = network.mount_pool("holder", url), network.mount_pool("other", url)
    holder = os.open(holder_path + "/lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(holder, fcntl.LOCK_EX)
    other = os.open(other_path + "/lock", os.O_RDWR)
    if not is_control:
        network.stop_server("b")
        network.start_single_server("b")
    write_file(holder_path + "/data", os.urandom(1 << 20))
    time.sleep(1)
    network.stop_server("b")
    reader = threading.Thread(target=try_read_file, args=(holder_path + "/data",), daemon=True)
    reader.start()
    time.sleep(0.5)
    network.set_blocked_pairs([("holder", "a")], "meta l4proto tcp reject with tcp reset")
    time.sleep(0.5)
    network.set_blocked_pairs([])

    def try_lock():
        try:
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        except OSError:
            return False

    is_broken = wait_until(try_lock, 8, 0.5)
    network.start_single_server("b")
    reader.join(10)
    time.sleep(1)
    print(network.read_log("holder", 3))
    if is_broken:
        return "another host acquired the flock of a running host that reached member 0"


run_test(test)
