#!/usr/bin/env python3
"""A rename that changes a directory's listing must change its times (P2).

A remote host's link carries no traffic for 2 s, from the commit of its rename() on. Another host
publishes a file after 1 s, and takes the directory's times and listing after 2 s. With --control
the rename is called after the outage.
"""
import os
import threading
import time

from harness.library_cluster import run_test
from harness.proxy import PausableProxy
from harness.verdict import SetupError
from directory_time_steps import add_directory_shards, get_directory_state


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    url = cluster.start_server()
    proxy = PausableProxy(int(url.rsplit(":", 1)[1]))
    delayed_mount = cluster.start_mount("delayed", proxy.url)
    observer_mount = cluster.start_mount("observer", url)
    for index in range(4):
        directory, delayed_directory = f"{observer_mount}/{index}", f"{delayed_mount}/{index}"
        os.mkdir(directory)
        add_directory_shards(directory, delayed_directory)
        open(f"{delayed_directory}/result.tmp", "w").close()
        paths = (f"{delayed_directory}/result.tmp", f"{delayed_directory}/published_result")
        thread = threading.Thread(target=os.rename, args=paths)
        if is_control:
            proxy.is_forwarding.clear()
        else:
            proxy.pause_marker = b"published_result"
            thread.start()
        time.sleep(1)
        open(f"{directory}/other", "w").close()
        time.sleep(1)
        old_times, old_names = get_directory_state(directory)
        proxy.is_forwarding.set()
        if is_control:
            thread.start()
        thread.join(20)
        time.sleep(1)
        new_times, new_names = get_directory_state(directory)
        if new_names == old_names:
            raise SetupError("the rename did not take effect after the first listing")
        if new_times == old_times:
            return (
                f"round {index + 1}: the listing changes from {old_names} to {new_names}, but "
                f"st_mtime_ns and st_ctime_ns stay {new_times}"
            )
    return None


run_test(find_violation)
