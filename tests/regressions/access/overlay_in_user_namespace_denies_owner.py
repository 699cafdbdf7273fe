#!/usr/bin/env python3
"""In a user namespace, an overlay whose lower directory is in the pool behaves as on tmpfs.

Root of the namespace mounts the overlay, as a rootless container runtime does. A job then runs as
user 5 of the namespace, and reads its own file of mode 0600. With --control the job stays root of
the namespace.
"""
import multiprocessing.connection
import os

from harness.access_cluster import AccessCluster
from harness.files import make_directory, read_file, write_file
from harness.listener_cluster import run_test
from harness.system_calls import CLONE_NEWNS, CLONE_NEWUSER, check_call_result, get_outcome, libc
from harness.users import run_in_child, switch_user
from harness.verdict import SetupError

FIRST_HOST_ID = 100000
JOB_ID = 5


def enter_user_namespace():
    own_end, helper_end = multiprocessing.connection.Pipe()
    pid = os.getpid()
    if os.fork() == 0:
        own_end.close()
        try:
            helper_end.recv()
            for name in ("uid_map", "gid_map"):
                write_file(f"/proc/{pid}/{name}", f"0 {FIRST_HOST_ID} 65536".encode())
        finally:
            os._exit(0)
    check_call_result(libc.unshare(CLONE_NEWUSER | CLONE_NEWNS))
    own_end.send(None)
    os.wait()
    switch_user(0)


def read_through_overlay(parent, scratch, is_control):
    root_ids, job_ids = (FIRST_HOST_ID,) * 2, (FIRST_HOST_ID + JOB_ID,) * 2
    lower = make_directory(f"{parent}/lower", 0o755, root_ids)
    write_file(f"{lower}/file", b"content", 0o600, job_ids)
    for name in ("", "/upper", "/work", "/merged"):
        make_directory(scratch + name, 0o755, root_ids)

    def run_job():
        enter_user_namespace()
        options = f"lowerdir={lower},upperdir={scratch}/upper,workdir={scratch}/work,userxattr"
        check_call_result(
            libc.mount(b"overlay", f"{scratch}/merged".encode(), b"overlay", 0, options.encode())
        )
        if not is_control:
            switch_user(JOB_ID)
        return [
            get_outcome(lambda: read_file(f"{directory}/file"))
            for directory in (lower, f"{scratch}/merged")
        ]

    return run_in_child(run_job)


def test(binary, is_control):
    with AccessCluster(binary) as cluster:
        host = cluster.start_host("--allow-other")
        expected = read_through_overlay(
            cluster.directory, f"{cluster.directory}/scratch0", is_control
        )
        if expected != [b"content"] * 2:
            raise SetupError(f"the reads on tmpfs give {expected}")
        actual = read_through_overlay(host.path, f"{cluster.directory}/scratch1", is_control)
        return (
            []
            if actual == expected
            else [
                f"the owner's direct read and overlay read give {actual}, but {expected} on tmpfs"
            ]
        )


run_test(test)
