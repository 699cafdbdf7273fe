#!/usr/bin/env python3
"""A host that resumes from a pause evicts no file that has ceased to be a cache entry.

One host evicts from cache/cas, and is paused at a random moment. Another host renames the directory
to cache/saved, so that its files are no entries, and lists them. The first host resumes.
Expected: every listed file remains. This repeats for up to 90 s.
With --control, the directory is renamed and listed 0.1 s before the pause, for up to 20 s.
"""
import os
import random
import signal
import time

from harness.files import write_sized_file
from harness.listener_cluster import ListenerCluster, run_test
from harness.waiting import wait_until
from cache_steps import make_digest

FILE_COUNT = 2500


def is_stopped(process):
    tasks = f"/proc/{process.pid}/task"
    try:
        return all(
            open(f"{tasks}/{task}/stat").read().rsplit(") ")[1][0] == "T"
            for task in os.listdir(tasks)
        )
    except OSError:
        return False


def test(binary, is_control):
    with ListenerCluster(binary, "1G") as cluster:
        evicting_host, host = cluster.start_host(), cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache")
        source, target = f"{tree}/cas", f"{tree}/saved"
        os.mkdir(source)
        deadline = time.monotonic() + (20 if is_control else 90)
        name_count = pause_count = 0
        while time.monotonic() < deadline:
            for _ in range(FILE_COUNT - len(os.listdir(source))):
                write_sized_file(f"{source}/{make_digest(name_count)}", 1)
                name_count += 1
            time.sleep(0.1)
            version = os.stat(source).st_mtime_ns
            cluster.create_tree(f"{evicting_host.path}/cache", "--max-size", "2M")
            wait_until(lambda: os.stat(source).st_mtime_ns != version, 1, 0)
            time.sleep(random.uniform(0, 0.001))
            if is_control:
                os.rename(source, target)
                time.sleep(0.1)
            evicting_host.process.send_signal(signal.SIGSTOP)
            wait_until(lambda: is_stopped(evicting_host.process), 1, 0.001)
            pause_count += 1
            if not is_control:
                os.rename(source, target)
            names = set(os.listdir(target))
            evicting_host.process.send_signal(signal.SIGCONT)
            time.sleep(0.03)
            if removed_names := names - set(os.listdir(target)):
                return [
                    f"{len(removed_names)} files of cache/saved were evicted after pause "
                    f"{pause_count}"
                ]
            cluster.create_tree(tree, "--max-size", "none")
            os.rename(target, source)
        print(f"{pause_count} pauses")
        return []


run_test(test)
