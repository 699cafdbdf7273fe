#!/usr/bin/env python3
"""A host is paused while it has a program open O_RDWR. Another host must
be able to start the program. With --control, the descriptor is O_RDONLY.
"""
import os
import signal
import subprocess
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def test_start(cluster, is_control):
    first, second = cluster.start_hosts(2)
    write_file(f"{first}/program", read_file("/bin/true"))
    os.chmod(f"{first}/program", 0o755)
    read_end, write_end = os.pipe()

    def hold_descriptor():
        os.open(f"{first}/program", os.O_RDONLY if is_control else os.O_RDWR)
        os.write(write_end, b"x")
        time.sleep(90)

    cluster.start_child(hold_descriptor)
    os.read(read_end, 1)
    cluster.daemons[0].send_signal(signal.SIGSTOP)
    deadline = time.monotonic() + 20
    while error := get_errno_name(subprocess.run, [f"{second}/program"]):
        if time.monotonic() > deadline:
            return f"execve still fails with {error} 20 s after the other host's failure"


run_test(test_start, "tcp")
