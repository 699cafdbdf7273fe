#!/usr/bin/env python3
"""A daemon that is not root must honour supplementary groups if /proc has `hidepid`.

The daemon has the documented set-up for --allow-other. A member of a directory's group creates a
file there. Then a process is killed during an outage, and must exit within a few seconds. A daemon
may also refuse to start, if its message names `hidepid`. With --control, /proc has no `hidepid`.
"""
import os
import signal
import subprocess
import time

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.listener_cluster import run_test
from harness.users import run_as_user, switch_user
from harness.verdict import SetupError

DAEMON_UID, JOB_UID, SHARED_GID = 1000, 2000, 500
MAX_EXIT_DELAY = 5


def create_file_as_job(path):
    switch_user(JOB_UID)
    write_file(path, b"content")


def test_hidden_processes(binary, is_control):
    bugs = []
    with AccessCluster(binary, is_remote=True) as cluster:
        cluster.use_daemon_user(DAEMON_UID)
        if not is_control:
            subprocess.run(["mount", "-t", "proc", "-o", "hidepid=2", "proc", "/proc"], check=True)
        try:
            host = cluster.start_host("--allow-other", capability="dac_read_search")
        except SetupError as error:
            if "hidepid" in str(error):
                return []
            raise
        os.chmod(host.path, 0o777)
        directory = f"{host.path}/shared"
        os.mkdir(directory)
        os.chown(directory, 0, SHARED_GID)
        os.chmod(directory, 0o2775)
        outcome = run_as_user(
            JOB_UID, lambda: write_file(f"{directory}/object", b"content"), groups=[SHARED_GID]
        )
        if outcome is not None:
            bugs.append(f"a member of the directory's group gets {outcome}")
        time.sleep(1)
        cluster.server.send_signal(signal.SIGSTOP)
        pid = cluster.start_child(create_file_as_job, f"{host.path}/file")
        time.sleep(1)
        start_time = time.monotonic()
        cluster.kill_child(pid)
        delay = time.monotonic() - start_time
        cluster.server.send_signal(signal.SIGCONT)
        if delay > MAX_EXIT_DELAY:
            bugs.append(f"a process that is killed in an outage exits after {delay:.0f} s")
    return bugs


run_test(test_hidden_processes)
