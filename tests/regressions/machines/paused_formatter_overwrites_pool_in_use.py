#!/usr/bin/env python3
"""A first machine that pauses while it formats the pool continues after its replacement has
finished.

cache0 restarts while it formats the pool, and begins again. It is paused while it scans the base
directory. The operator replaces it under a new name, and that machine formats the pool. A mount
writes files. cache0 resumes, clears the metadata of the pool that is in use, and formats it again.

With --control, cache0 is killed instead of resumed.
"""
import os
import signal
import time

from harness.verdict import SetupError
from harness.waiting import wait_or_fail, wait_until
from harness.named_machines import list_bad_files, run_test, write_files

MACHINES = ["cache0", "cache1", "cache2"]
NEW_MACHINES = ["cache3", "cache1", "cache2"]
BASE_FILE_COUNT = 200000


def test(machines, is_control):
    base = machines.get_path("base")
    os.mkdir(base)
    for index in range(BASE_FILE_COUNT):
        open(f"{base}/source{index}", "w").close()
    machines.register_machines(MACHINES + NEW_MACHINES)
    for node in MACHINES:
        machines.start_ring_server(node, MACHINES, "--base", base)

    def count_lines(text, nodes=("cache0",)):
        return sum(machines.read_log(node, 10000).count(text) for node in nodes)

    def pause_formatting(attempt_count, backup_count):
        """The pause is the only failure at its time, since every partition has its backup."""
        wait_or_fail(
            lambda: count_lines("formats the") >= attempt_count
            and count_lines("it has caught up", MACHINES) >= backup_count,
            40,
            "the formatting",
            interval=0.001,
        )
        machines.servers["cache0"].send_signal(signal.SIGSTOP)
        if count_lines("has formatted the pool"):
            raise SetupError("the pause came too late")

    pause_formatting(1, 6)
    time.sleep(1)
    machines.stop_server("cache0", signal.SIGKILL)
    machines.start_ring_server("cache0", MACHINES, "--base", base)
    pause_formatting(2, 10)
    machines.start_ring_server("cache3", NEW_MACHINES, "--base", base)
    url = machines.get_ring_url(NEW_MACHINES)
    machines.require_redundancy(url)

    names = [f"early{index}" for index in range(200)]
    mount_point = machines.mount_pool("first_host", url)
    machines.run_local_command("cache", "create", f"{mount_point}/cache")
    write_files(f"{mount_point}/cache", names)
    machines.servers["cache0"].send_signal(signal.SIGKILL if is_control else signal.SIGCONT)
    wait_until(lambda: count_lines("has formatted the pool"), 8)
    print(machines.read_log("cache0", 5))
    machines.unmount_pool("first_host")
    mount_point = machines.mount_pool("second_host", url)
    later_names = [f"later{index}" for index in range(200)]
    bugs = []
    try:
        write_files(f"{mount_point}/cache", later_names)
    except OSError as error:
        bugs.append(f"a write fails: {error}")
        later_names = []
    if errors := list_bad_files(f"{mount_point}/cache", names + later_names):
        bugs.append(f"{len(errors)} confirmed files are lost: {errors[:3]}")
    machines.unmount_pool("second_host")
    check = machines.run_command("operator", "fsck", "--data", url)
    if check.returncode != 0:
        print(check.stdout[-1500:], check.stderr[-500:])
        bugs.append(f"fsck exits with {check.returncode}")
    return bugs


run_test(test, size="256M")
