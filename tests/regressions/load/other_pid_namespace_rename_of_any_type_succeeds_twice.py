#!/usr/bin/env python3
"""Of two hosts that rename one directory, symbolic link, FIFO or file with two links, exactly one
succeeds, also for callers outside the daemon's PID namespace.

Another process of each host uses the same inode. --type=NAME selects one type.
"""
import multiprocessing
import os
import sys
import time

from harness.files import write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def create_linked_file(path):
    write_file(path, b"")
    os.link(path, os.path.join(os.path.dirname(path), "../link"))


CREATE_FUNCTIONS = {
    "directory": os.mkdir,
    "symlink": lambda path: os.symlink("target", path),
    "fifo": os.mkfifo,
    "link": create_linked_file,
}


def claim_job(queue):
    try:
        os.rename(f"{queue}/job", f"{queue}/job.claimed")
        return 1
    except FileNotFoundError:
        return 0


def race_renames(cluster, hosts, type_name):
    first, second = (f"{host}/{type_name}" for host in hosts)
    os.makedirs(f"{first}/queue")
    CREATE_FUNCTIONS[type_name](f"{first}/queue/job")
    parent_connection, child_connection = multiprocessing.Pipe()
    barrier, is_finished = multiprocessing.Barrier(3), multiprocessing.RawValue("b", 0)

    def poll_status(root):
        descriptor = os.open(f"{root}/queue/job", os.O_PATH | os.O_NOFOLLOW)
        barrier.wait()
        while not is_finished.value:
            os.stat(f"{root}/link" if type_name == "link" else descriptor)

    def claim_jobs():
        while child_connection.recv():
            child_connection.send(claim_job(f"{second}/queue"))

    child_ids = [cluster.start_child(poll_status, root) for root in (first, second)]
    child_ids.append(cluster.start_child(claim_jobs))
    barrier.wait()
    deadline, round_count = time.monotonic() + 2, 0
    while time.monotonic() < deadline:
        round_count += 1
        parent_connection.send(True)
        if (success_count := claim_job(f"{first}/queue") + parent_connection.recv()) != 1:
            return f"{success_count} renames of one {type_name} succeeded in round {round_count}"
        os.rename(f"{first}/queue/job.claimed", f"{first}/queue/job")
    is_finished.value = 1
    parent_connection.send(False)
    if any([cluster.wait_for_child(child_id) for child_id in child_ids]):
        return f"a call on the {type_name} failed"
    print(f"{type_name}: {round_count} rounds")
    return None


def test(cluster, is_control):
    hosts = start_hosts(cluster, is_control)
    type_names = [name for name in CREATE_FUNCTIONS if f"--type={name}" in sys.argv]
    for type_name in type_names or CREATE_FUNCTIONS:
        if bug := race_renames(cluster, hosts, type_name):
            return bug
    return None


run_test(test)
