#!/usr/bin/env python3
"""A process works in a directory, which a mount then covers or which is removed. Its flock must
exclude another host, and pass between the hosts. Only if the daemon may not trace the process, the
open may give ENOLCK instead. With --control, the directory keeps its path.
"""
import fcntl
import os

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.system_calls import check_call_result, get_outcome, libc
from harness.users import run_in_child, switch_user
from harness.waiting import wait_until

DAEMON_ID, OTHER_ID, MNT_DETACH = 65534, 2001, 2
# Each case locks a/b. The values are the start of the open, its path, and the covered path.
CASES = {
    "directory": ("a/b", ".", "a/b"),
    "ancestor": ("a", "b", "a"),
    "parent": ("a/b/c", "..", "a"),
    "mount_point": ("a", "b", ".."),
    "descriptor": ("a/b", ".", "a/b"),
    "removed": ("a/b", ".", None),
    "untraceable": ("a/b", ".", "a/b"),
}


def try_lock(descriptor):
    return get_outcome(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)) is None


def run_case(first, second, name, covered_path, is_control):
    start, path, _ = CASES[name]
    holder = os.open(f"{second}/a/b", os.O_RDONLY)
    fcntl.flock(holder, fcntl.LOCK_EX)
    start_descriptor = os.open(f"{first}/{start}", os.O_PATH) if name == "descriptor" else None
    os.chdir("/" if start_descriptor else f"{first}/{start}")
    if covered_path:
        check_call_result(libc.mount(b"tmpfs", covered_path, b"tmpfs", 0, None))
    elif not is_control:
        os.removedirs(f"{second}/a/b/c")
    switch_user(OTHER_ID if name == "untraceable" else DAEMON_ID)
    contender = os.open(path, os.O_RDONLY, dir_fd=start_descriptor)
    if try_lock(contender):
        return "two holders"
    for previous, following in ((holder, contender), (contender, holder)):
        fcntl.flock(previous, fcntl.LOCK_UN)
        if not wait_until(lambda: try_lock(following), 20):
            return "no lock after the unlock"


def check_case(first, second, name, is_control):
    os.makedirs(f"{second}/a/b/c")
    covered = None if is_control else CASES[name][2]
    covered_path = covered and os.path.normpath(f"{first}/{covered}").encode()
    outcome = run_in_child(lambda: run_case(first, second, name, covered_path, is_control), 60)
    if covered_path:
        libc.umount2(covered_path, MNT_DETACH)
    return None if (name, outcome) == ("untraceable", "ENOLCK") else outcome


def test_covered_directory(binary, is_control):
    with AccessCluster(binary) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        options = {"has_listener": False, "capability": "dac_read_search"}
        hosts = {"user": cluster.start_host("--allow-other", **options).path}
        cluster.daemon_uid = None
        hosts["root"], second = (
            cluster.start_host("--allow-other", has_listener=False).path for _ in range(2)
        )
        return [
            f"{name} with a daemon of {daemon}: {outcome}"
            for daemon, first in hosts.items()
            for name in CASES
            if (
                outcome := check_case(
                    f"{first}/{daemon}_{name}", f"{second}/{daemon}_{name}", name, is_control
                )
            )
        ]


run_test(test_covered_directory, 280)
