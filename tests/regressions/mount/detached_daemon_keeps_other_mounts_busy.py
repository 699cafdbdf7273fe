#!/usr/bin/env python3
"""A mount is detached while a file is open, and its daemon then exits. Expected: the daemon does
not use another mount of the machine, since a concurrent `umount` of that one would get EBUSY.
With --control, the mount is not detached.
"""
import os
import subprocess

from harness.files import read_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail
from submount_steps import expire_mount


def test_exit(cluster, is_control):
    first, second = cluster.start_hosts(2)
    wait_or_fail(lambda: b"mounted" in read_file(f"{second}.log"), 30, "the start of the daemon")
    os.open(f"{first}/file", os.O_RDWR | os.O_CREAT)
    if not is_control:
        subprocess.run(["umount", "--lazy", first], check=True, timeout=30)
    if (error_name := expire_mount(second)) != "EAGAIN":
        raise SetupError(f"the first umount with MNT_EXPIRE gives {error_name}")
    cluster.daemons[0].terminate()
    cluster.daemons[0].wait(60)
    if error_name := expire_mount(second):
        return f"the daemon has used the other mount: umount gives {error_name}"


run_test(test_exit)
