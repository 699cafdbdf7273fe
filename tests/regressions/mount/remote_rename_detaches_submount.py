#!/usr/bin/env python3
"""Host A has a tmpfs below a directory, which host B renames or removes. A's next lookup of the old
name would detach the tmpfs. Expected: EBUSY until the mount ends, also for a mount in a container,
on a file or beside a sealed subtree. With --control, B renames a directory without a mount.
"""
import ctypes
import os
import signal
import subprocess

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from harness.waiting import wait_or_fail
from submount_steps import (
    check_refused_renames,
    check_remote_renames,
    mount_tmpfs,
    wait_for_mount_mark,
)

CLONE_NEWNS = 0x20000


def check_own_namespace(cluster, first, second):
    scratch = f"{first}/usr/jobs/job/scratch"
    mount_tmpfs(scratch)
    for path in ("usr/jobs", "usr/jobs/job", "usr/jobs/job/scratch"):
        if failure := wait_for_mount_mark(f"{second}/{path}"):
            return failure
    if (error := get_errno_name(os.rmdir, f"{second}/usr/jobs/job/scratch")) != "EBUSY":
        return f"rmdir() of the mount point gave {error}, expected EBUSY"
    # None of these commands may take the marks for damage.
    for command in ("status", "fsck", "export"):
        cluster.run_command(command, cluster.url)
    return check_remote_renames(f"{second}/usr/jobs", f"{second}/archive", scratch)


def check_container(cluster, first, second):
    """The container has only a bind mount of the job's directory."""
    work = f"{cluster.directory}/work"
    os.mkdir(work)
    os.makedirs(f"{first}/container/scratch")

    def run_container():
        if ctypes.CDLL(None).unshare(CLONE_NEWNS):
            raise SetupError("unshare(CLONE_NEWNS) failed")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["mount", "--bind", f"{first}/container", work], check=True)
        subprocess.run(["umount", "--lazy", first, second], check=True)
        mount_tmpfs(f"{work}/scratch")
        signal.pause()

    pid = cluster.start_child(run_container)
    scratch = f"/proc/{pid}/root{work}/scratch"
    wait_or_fail(lambda: os.path.exists(f"{scratch}/data"), 30, "the container's tmpfs")
    if failure := wait_for_mount_mark(f"{second}/container"):
        return failure
    for mount in (second, first):
        if failure := check_refused_renames(f"{mount}/container", f"{mount}/archive", scratch):
            return failure
    cluster.kill_child(pid)
    return wait_for_mount_mark(f"{second}/container", is_expected=False)


def check_file_mount(cluster, first, second):
    os.mkdir(f"{first}/etc")
    for directory in (cluster.directory, f"{first}/etc"):
        write_file(f"{directory}/hosts", b"")
    subprocess.run(
        ["mount", "--bind", f"{cluster.directory}/hosts", f"{first}/etc/hosts"], check=True
    )
    return wait_for_mount_mark(f"{second}/etc")


def test(cluster, is_control):
    base = f"{cluster.directory}/base"
    for path in ("usr/lib", "usr/jobs"):
        os.makedirs(f"{base}/{path}")
    first, second = cluster.start_hosts(2, ["--base", base, "--seal", "usr/lib"])
    mount_tmpfs(f"{first}/usr/lib")
    if not is_control:
        for check in (check_own_namespace, check_container, check_file_mount):
            if failure := check(cluster, first, second):
                return failure
    os.rename(f"{second}/usr/jobs", f"{second}/archive")
    return None


run_test(test, "tcp")
