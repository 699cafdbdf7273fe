#!/usr/bin/env python3
"""After the last close of a descriptor with a flock has returned, another host's non-blocking
request succeeds, also if the server was paused during the close. The closing host resumes later
than the server. With --control, the server is not paused.
"""
import fcntl
import os
import signal
import threading

from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def test_close(cluster, is_control):
    first, second = cluster.start_hosts(2, mount_options=["--reconnect-timeout", "60s"])
    holder, contender = (os.open(f"{host}/lock", os.O_CREAT) for host in (first, second))
    fcntl.flock(holder, fcntl.LOCK_EX)
    if not is_control:
        cluster.server.send_signal(signal.SIGSTOP)
        os.waitpid(cluster.server.pid, os.WUNTRACED)
    closing_thread = threading.Thread(target=os.close, args=(holder,))
    closing_thread.start()
    closing_thread.join(20)
    if closing_thread.is_alive():
        cluster.server.send_signal(signal.SIGCONT)
        closing_thread.join()
    if not is_control:
        cluster.pause_host(0)
    cluster.server.send_signal(signal.SIGCONT)
    if error := get_errno_name(fcntl.flock, contender, fcntl.LOCK_EX | fcntl.LOCK_NB):
        return f"flock gave {error} after the holder's close had returned"


run_test(test_close, "tcp")
