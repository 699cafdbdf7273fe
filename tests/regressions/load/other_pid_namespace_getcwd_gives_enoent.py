#!/usr/bin/env python3
"""Host B renames a directory that host A has looked up. On A, a caller outside the daemon's PID
namespace enters the new name, while a mkdir() waits for the lock of the parent. getcwd() succeeds
after a stat() of that name. A's daemon is stopped until both calls sleep.
"""
import multiprocessing
import os
import signal

from harness.files import read_file
from harness.load_cluster import run_test
from harness.waiting import wait_or_fail
from pid_namespace_steps import start_hosts


def read_process_state(process_id):
    return read_file(f"/proc/{process_id}/stat").decode().rpartition(")")[2].split()[0]


def start_blocked_child(cluster, function):
    is_started = multiprocessing.RawValue("b", 0)

    def run_function():
        is_started.value = 1
        function()

    child_id = cluster.start_child(run_function)
    wait_or_fail(
        lambda: is_started.value and read_process_state(child_id) != "R",
        20,
        "blocked call",
        interval=0.02,
    )
    return child_id


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    daemon = cluster.daemons[first]
    os.mkdir(f"{second}/parent")
    os.chdir(f"{first}/parent")
    for index in range(10):
        path = f"{first}/parent/new{index}"

        def enter_directory():
            os.chdir(f"new{index}")
            os.stat(path)
            assert os.getcwd() == path

        os.mkdir(f"{second}/parent/old{index}")
        os.stat(f"old{index}")
        daemon.send_signal(signal.SIGSTOP)
        wait_or_fail(
            lambda: read_process_state(daemon.pid) == "T", 20, "stopped daemon", interval=0.02
        )
        os.rename(f"{second}/parent/old{index}", f"{second}/parent/new{index}")
        entering_id = start_blocked_child(cluster, enter_directory)
        creating_id = start_blocked_child(cluster, lambda: os.mkdir(f"unrelated{index}"))
        daemon.send_signal(signal.SIGCONT)
        if cluster.wait_for_child(creating_id):
            raise RuntimeError("mkdir() has failed")
        if cluster.wait_for_child(entering_id):
            return f"chdir(), stat() or getcwd() failed in an existing directory, in round {index}"
    return None


run_test(test)
