#!/usr/bin/env python3
"""The outage of a member other than 0 expires no host.

Member 1 of two is restarted once, and later stopped. While a lock holder's read waits
for it, that host's connections to member 0 are reset for 0.5 s. The lease is 3 s. Expected: the
host keeps its flock. With --control, the earlier restart is left out.
"""
import fcntl
import json
import os
import threading
import time

from harness.files import list_partition_paths, read_file, try_read_file, write_file
from harness.network_cluster import run_test
from harness.waiting import wait_until

MAX_HOSTS = 8


def mount_with_home_on_member_zero(network, node, url):
    """Host indices are random, and the lower half of them have their heartbeat on member 0."""
    while True:
        path = network.mount_pool(node, url)
        status = json.loads(network.run_command("operator", "status", url, "--json").stdout)
        if all(host["index"] < MAX_HOSTS // 2 for host in status["hosts"]):
            return path
        network.unmount_pool(node)


def sort_names_by_member(network, mount_point):
    """Creates a file on each member, and returns their names in the order of the members."""
    contents = {path: os.urandom(4096) for path in list_partition_paths(mount_point, 2)}
    for path, content in contents.items():
        write_file(path, content)
    member = read_file(network.get_pool_path("b"))
    paths = sorted(contents, key=lambda path: contents[path] in member)
    assert [contents[path] in member for path in paths] == [False, True]
    return map(os.path.basename, paths)


def test(network, is_control):
    network.make_partitions(["a", "b"], "--size=128M", f"--max-hosts={MAX_HOSTS}", "--lease=3s")
    network.start_single_server("a")
    network.start_single_server("b")
    time.sleep(0.5)
    url = f"tcp://{network.get_endpoint('a')},{network.get_endpoint('b')}"
    holder_path = mount_with_home_on_member_zero(network, "holder", url)
    other_path = mount_with_home_on_member_zero(network, "other", url)
    lock_name, data_name = sort_names_by_member(network, holder_path)
    holder = os.open(f"{holder_path}/{lock_name}", os.O_RDWR)
    fcntl.flock(holder, fcntl.LOCK_EX)
    other = os.open(f"{other_path}/{lock_name}", os.O_RDWR)
    if not is_control:
        network.stop_server("b")
        network.start_single_server("b")
    data_path = f"{holder_path}/{data_name}"
    write_file(data_path, os.urandom(1 << 20))
    time.sleep(1)
    network.stop_server("b")
    reader = threading.Thread(target=try_read_file, args=(data_path,), daemon=True)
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
