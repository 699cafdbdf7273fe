#!/usr/bin/env python3
"""A running, connected remote host stays live after a program closes many files at once.

A process opens 15,000 small files on a mount of a memory server, which is below the host's open
file limit, and exits. Nothing is paused, killed or cut off. More than one lease later, the host
must still be live: its flock must still exclude another host, and its open O_TMPFILE and its
open, removed file must still have their content.

With --control, the process opens 1,000 files.
"""

import fcntl
import os
import resource
import time

from harness.files import write_unbuffered
from harness.library_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError

LEASE_SECONDS = 4
FILE_COUNT = 15000
CONTENT = b"saved content"


def open_files_and_exit(directory, file_count):
    child_pid = os.fork()
    if child_pid == 0:
        exit_status = 1
        try:
            os.closerange(3, 1024)
            for index in range(file_count):
                os.open(f"{directory}/{index}", os.O_RDONLY)
            exit_status = 0
        finally:
            os._exit(exit_status)
    if os.waitpid(child_pid, 0)[1] != 0:
        raise SetupError(f"cannot open {file_count} files")


def find_violation(cluster, is_control):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster.make_pool("--size", "512M", "--lease", f"{LEASE_SECONDS}s")
    url = cluster.start_server()
    other = cluster.start_host("other", cluster.pool_path)
    remote = cluster.start_host("remote", url)
    os.mkdir(f"{other.path}/objects")
    for index in range(FILE_COUNT):
        write_unbuffered(f"{other.path}/objects/{index}", b"x")

    lock_descriptor = os.open(f"{remote.path}/lock", os.O_CREAT | os.O_RDWR)
    fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
    unnamed_descriptor = os.open(remote.path, os.O_TMPFILE | os.O_RDWR)
    os.write(unnamed_descriptor, CONTENT)
    removed_descriptor = os.open(f"{remote.path}/removed", os.O_CREAT | os.O_RDWR)
    os.write(removed_descriptor, CONTENT)
    os.unlink(f"{remote.path}/removed")

    for _ in range(3):
        open_files_and_exit(f"{remote.path}/objects", 1000 if is_control else FILE_COUNT)
        time.sleep(1)
        if "was fenced" in remote.read_log():
            break
    time.sleep(LEASE_SECONDS + 8)

    violations = []
    states = [host["state"] for host in cluster.get_status()["hosts"]]
    if states != ["live", "live"]:
        violations.append(f"the host states are {states}")
    for name, descriptor in (
        ("O_TMPFILE", unnamed_descriptor),
        ("removed file", removed_descriptor),
    ):
        error_name = get_errno_name(os.pread, descriptor, 100, 0)
        if error_name or os.pread(descriptor, 100, 0) != CONTENT:
            violations.append(f"reading the open {name} gives {error_name or 'wrong content'}")
    other_descriptor = os.open(f"{other.path}/lock", os.O_RDWR)
    if get_errno_name(fcntl.flock, other_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB) is None:
        violations.append("another host has acquired the held exclusive flock")
    error_name = get_errno_name(os.pwrite, lock_descriptor, CONTENT, 0)
    if error_name:
        violations.append(f"the lock holder's write gives {error_name}")
    new_descriptor = os.open(f"{remote.path}/new_lock", os.O_CREAT | os.O_RDWR)
    fcntl.flock(new_descriptor, fcntl.LOCK_EX)
    time.sleep(2)
    error_name = get_errno_name(os.pwrite, new_descriptor, CONTENT, 0)
    if error_name:
        violations.append(f"a write under a lock that was taken afterwards gives {error_name}")
    print("\n".join(remote.read_log().splitlines()[:6]))
    print("rejoin count:", remote.read_log().count("was fenced"))
    return "; ".join(violations)


run_test(find_violation, uses_one_cpu=True)
