#!/usr/bin/env python3
"""The daemon of a remote pool is not root, and serves a bind mount that outlasts its mount point,
as a container's volume does. No other host exists. Another user must be able to list the bind
mount. With --control, the mount point stays. With --ptrace, the daemon has CAP_SYS_PTRACE.
"""
import os
import subprocess
import sys
import time

from harness.access_cluster import AccessCluster
from harness.files import make_directory
from harness.listener_cluster import run_test
from harness.mounts import enter_private_mount_namespace
from harness.system_calls import get_outcome
from harness.users import run_in_child, switch_user

DAEMON_ID = 65534
CAPABILITIES = "dac_read_search,+sys_ptrace" if "--ptrace" in sys.argv else "dac_read_search"


def test_listing(binary, is_control):
    with AccessCluster(binary, is_remote=True) as cluster:
        root_host = cluster.start_host(has_listener=False)
        os.chmod(root_host.path, 0o777)
        cluster.stop_host(root_host)
        cluster.use_daemon_user(DAEMON_ID)
        host = cluster.start_host("--allow-other", has_listener=False, capability=CAPABILITIES)
        os.makedirs(f"{host.path}/job/source")
        volume = make_directory(f"{cluster.directory}/volume")
        parent_pid = os.getpid()

        def run_container():
            enter_private_mount_namespace()
            subprocess.run(["mount", "--bind", f"{host.path}/job", volume], check=True)
            subprocess.run(["umount", "--lazy", host.path], check=True)
            if not is_control:
                subprocess.run(
                    ["nsenter", f"--target={parent_pid}", "--mount", "umount", host.path],
                    check=True,
                )
            time.sleep(2)
            os.chdir(volume)
            switch_user(1234)
            return get_outcome(lambda: os.listdir("."))

        outcome = run_in_child(run_container)
        return [] if outcome == ["source"] else [f"the listing of the volume gave {outcome}"]


run_test(test_listing)
