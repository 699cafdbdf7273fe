#!/usr/bin/env python3
"""A change of a directory's entries must change the directory's times (P2).

One host publishes files by rename, and is paused. Another host then publishes a file, waits, and
takes the directory's times and listing. If the listing changes after the first host has resumed,
the times must change too. With --control the host is paused between two calls. With --remote the
hosts use a memory server.
"""
import os
import signal
import sys
import threading
import time

from harness.library_cluster import run_test

PAUSE_SECONDS = 0.2
TEST_SECONDS = 80


def publish_files(directory, stop_event):
    """Each rename changes the listing. The last one is in flight when `stop_event` is set."""
    name = next(name for name in os.listdir(directory) if name.startswith("entry"))
    while not stop_event.is_set():
        new_name = f"entry{int(name[5:]) + 1}"
        os.rename(f"{directory}/{name}", f"{directory}/{new_name}")
        name = new_name


def get_state(directory):
    status = os.stat(directory)
    return (status.st_mtime_ns, status.st_ctime_ns), sorted(os.listdir(directory))


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    location = cluster.start_server() if "--remote" in sys.argv else cluster.pool_path
    paused_mount = cluster.start_mount("paused", location)
    daemon = cluster.processes[-1]
    directory = cluster.start_mount("observer", location) + "/cache"
    os.mkdir(directory)
    open(f"{directory}/entry0", "w").close()
    deadline = time.monotonic() + (10 if is_control else TEST_SECONDS)
    round_count = 0
    while time.monotonic() < deadline:
        round_count += 1
        stop_event = threading.Event()
        thread = threading.Thread(target=publish_files, args=(f"{paused_mount}/cache", stop_event))
        thread.start()
        time.sleep(0.01)
        if is_control:
            stop_event.set()
            thread.join(20)
        daemon.send_signal(signal.SIGSTOP)
        stop_event.set()
        time.sleep(PAUSE_SECONDS / 2)
        open(f"{directory}/other.tmp", "w").close()
        os.rename(f"{directory}/other.tmp", f"{directory}/other")
        time.sleep(PAUSE_SECONDS / 2)
        old_times, old_names = get_state(directory)
        daemon.send_signal(signal.SIGCONT)
        thread.join(20)
        if is_control:
            open(f"{paused_mount}/cache/control{round_count}", "w").close()
        new_times, new_names = get_state(directory)
        if new_names != old_names and new_times == old_times:
            return (
                f"round {round_count}: the listing changes from {old_names} to {new_names}, but "
                f"st_mtime_ns and st_ctime_ns stay {new_times}"
            )
    return None


run_test(find_violation)
