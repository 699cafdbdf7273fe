#!/usr/bin/env python3
"""Another host removes a directory that a program has opened with O_PATH, so that its fstat() gives
ESTALE. That host then moves an unrelated directory that has the program's working directory below
it, which gives EBUSY until a tmpfs below it is unmounted. After the program has listed the new
path, the working directory must have that path. With --control, another thread calls fstat().
"""
import concurrent.futures
import os

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.waiting import wait_or_fail
from submount_steps import check_remote_renames, mount_tmpfs


def test_move(cluster, is_control):
    first, second = cluster.start_hosts(2)
    for name in ("archive", "removed", "job/scratch"):
        os.makedirs(f"{first}/{name}")
    write_file(f"{first}/job/scratch/file", b"")
    mount_tmpfs(f"{first}/job/scratch")
    os.chdir(f"{first}/job")
    if failure := check_remote_renames(
        f"{second}/job", f"{second}/archive/job", f"{first}/job/scratch"
    ):
        return failure
    descriptor = os.open(f"{first}/removed", os.O_PATH)
    os.rmdir(f"{second}/removed")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:

        def is_stale():
            if is_control:
                return executor.submit(get_errno_name, os.fstat, descriptor).result() == "ESTALE"
            return get_errno_name(os.fstat, descriptor) == "ESTALE"

        wait_or_fail(is_stale, 20, "ESTALE for the removed directory")
    os.rename(f"{second}/job", f"{second}/archive/job")
    path = f"{first}/archive/job"
    names = os.listdir(f"{path}/scratch")
    if names != ["file"] or os.getcwd() != path:
        return f"{path}/scratch lists {names}, and getcwd() gives {os.getcwd()}"
    return None


run_test(test_move)
