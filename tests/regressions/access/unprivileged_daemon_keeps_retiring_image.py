#!/usr/bin/env python3
"""The daemon is not root, and a working directory keeps a retiring image. The attempts to release
the image must not disturb that directory, or a new mount there. The removal must finish once the
directory is unused. With --control, the daemon is root.
"""
import os
import time

from harness.access_cluster import AccessCluster
from harness.files import make_directory, write_file
from harness.listener_cluster import run_test
from harness.mounts import enter_private_mount_namespace
from harness.system_calls import check_call_result, get_outcome, libc
from harness.waiting import wait_until

DAEMON_ID = 65534
MNT_DETACH = 2
# A daemon notices a removal within 2 s, and repeats its attempt at that interval.
DISTURBANCE_SECONDS = 7


def use_new_mount():
    os.getcwd()
    check_call_result(libc.mount(b"job", b"tmp", b"tmpfs", 0, None))
    write_file("tmp/output", b"content")
    os.stat("tmp/output")
    check_call_result(libc.umount2(b"tmp", MNT_DETACH))


def test_removal(binary, is_control):
    enter_private_mount_namespace()
    with AccessCluster(binary) as cluster:
        root_host = cluster.start_host(has_listener=False)
        cluster.run_command("pin", make_directory(f"{root_host.path}/images"))
        source = make_directory(f"{cluster.directory}/source")
        make_directory(f"{source}/tmp")
        cluster.run_command("image", "add", cluster.pool, "images/tools", source)
        host = root_host
        if not is_control:
            cluster.stop_host(root_host)
            cluster.use_daemon_user(DAEMON_ID)
            host = cluster.start_host(
                "--allow-other", has_listener=False, capability="dac_read_search"
            )
        os.chdir(f"{host.path}/images/tools")
        removal = cluster.start_process(
            "removal", "image", "remove", cluster.pool, "images/tools", "--idle", "0", cwd="/"
        )
        deadline = time.monotonic() + DISTURBANCE_SECONDS
        error = None
        while error is None and time.monotonic() < deadline:
            error = get_outcome(use_new_mount)
            # The daemon makes no attempt while it sees a mount in the image.
            time.sleep(0.05)
        os.chdir("/")
        if error:
            return [f"a job in the retiring image gets {error}"]
        wait_until(lambda: removal.poll() is not None or "drop_caches" in host.read_log(), 60)
        if removal.poll() is None and "drop_caches" in host.read_log():
            return ["the removal waits until the kernel drops its cache"]
        return [] if removal.poll() == 0 else [f"the removal has the status {removal.poll()}"]


run_test(test_removal)
