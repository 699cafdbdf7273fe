#!/usr/bin/env python3
"""Like delayed_rename_keeps_directory_time.py, but the commit of the rename() is delayed only while
another host publishes a file and takes the directory's times and listing. With --control the
rename is called after that.
"""
import os
import threading

from harness.library_cluster import run_test
from harness.proxy import PausableProxy
from harness.verdict import SetupError
from harness.waiting import wait_until
from directory_time_steps import add_directory_shards, get_directory_state


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    url = cluster.start_server()
    proxy = PausableProxy(int(url.rsplit(":", 1)[1]))
    mounts = cluster.start_mount("observer", url), cluster.start_mount("delayed", proxy.url)
    for index in range(4):
        directory, delayed_directory = (f"{mount}/{index}" for mount in mounts)
        os.mkdir(directory)
        add_directory_shards(directory, delayed_directory)
        os.mknod(f"{delayed_directory}/result.tmp")
        paths = (f"{delayed_directory}/result.tmp", f"{delayed_directory}/published_result")
        thread = threading.Thread(target=os.rename, args=paths)
        if not is_control:
            proxy.pause_marker = b"published_result"
            thread.start()
            if not wait_until(lambda: not proxy.is_forwarding.is_set(), 20):
                raise SetupError("the proxy did not see the commit of the rename")
        os.mknod(f"{directory}/other")
        old_times, old_names = get_directory_state(directory)
        proxy.is_forwarding.set()
        if is_control:
            thread.start()
        thread.join(20)
        new_times, new_names = get_directory_state(directory)
        if new_names != old_names and new_times == old_times:
            return f"round {index + 1}: the listing has changed, but the directory's times have not"
    return None


run_test(find_violation)
