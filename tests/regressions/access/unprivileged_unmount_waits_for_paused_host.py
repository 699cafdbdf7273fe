#!/usr/bin/env python3
"""The daemons are not root. A fault on host B waits for the mapping lock of `shared`, whose holder
A is paused. C appends to the file, and the process of the fault is killed. Expected: B, which now
has no open file, can be unmounted while A stays paused (P3). With --sigterm, a signal to the daemon
does that. With --control, C does not append.
"""
import mmap
import os
import signal
import subprocess
import sys
import time

from harness.access_cluster import AccessCluster
from harness.listener_cluster import run_test
from harness.users import run_as_user, switch_user
from harness.verdict import SetupError
from harness.waiting import wait_until

DAEMON_ID, TIMEOUT_SECONDS = 65534, 15


def append_bytes(path, size):
    with open(path, "ab") as file:
        file.write(b"x" * size)


def start_store(path):
    """Returns the process, and its state: 1 after the mmap(), 2 after the store."""
    state = mmap.mmap(-1, 1)
    pid = os.fork()
    if pid == 0:
        try:
            switch_user(DAEMON_ID)
            mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
            state[0] = 1
            mapping[0] = 1
            state[0] = 2
            time.sleep(60)
        finally:
            os._exit(0)
    return pid, state


def test_unmount(binary, is_control):
    with AccessCluster(binary) as cluster:
        setup_host = cluster.start_host(has_listener=False)
        os.chmod(setup_host.path, 0o777)
        cluster.stop_host(setup_host)
        cluster.use_daemon_user(DAEMON_ID)
        first, second, third = (cluster.start_host(has_listener=False) for _ in range(3))
        run_as_user(DAEMON_ID, lambda: append_bytes(f"{third.path}/shared", 100))
        holder_pid, state = start_store(f"{first.path}/shared")
        try:
            if not wait_until(lambda: state[0] == 2, 20):
                raise SetupError("the store on A has not finished after 20 s")
            first.process.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            store_pid, state = start_store(f"{second.path}/shared")
            wait_until(lambda: state[0], 20)
            time.sleep(1)
            if not is_control:
                run_as_user(DAEMON_ID, lambda: append_bytes(f"{third.path}/shared", 10))
            run_as_user(DAEMON_ID, lambda: os.stat(f"{second.path}/shared"))
            os.kill(store_pid, signal.SIGKILL)
            os.waitpid(store_pid, 0)
            if "--sigterm" in sys.argv:
                second.process.terminate()
                has_exited = wait_until(lambda: second.process.poll() is not None, TIMEOUT_SECONDS)
                return [] if has_exited else [f"the daemon runs {TIMEOUT_SECONDS} s after SIGTERM"]
            error = ""
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while time.monotonic() < deadline:
                process = subprocess.Popen(["umount", second.path], stderr=subprocess.PIPE)
                if not wait_until(lambda: process.poll() is not None, TIMEOUT_SECONDS):
                    return [f"umount waits for over {TIMEOUT_SECONDS} s"]
                if process.returncode == 0:
                    return []
                error = process.stderr.read().decode().strip()
                time.sleep(0.2)
            return [f"each umount fails for {TIMEOUT_SECONDS} s: {error}"]
        finally:
            first.process.send_signal(signal.SIGCONT)
            os.kill(holder_pid, signal.SIGKILL)
            os.waitpid(holder_pid, 0)


run_test(test_unmount, 100)
