#!/usr/bin/env python3
"""open() of a file that another host renames back and forth succeeds or gives ENOENT, also for
callers outside the daemon's PID namespace.
"""
import errno
import os
import time

from harness.files import write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    write_file(f"{first}/x", b"")

    def rename_file():
        while True:
            os.rename(f"{second}/x", f"{second}/y")
            os.rename(f"{second}/y", f"{second}/x")

    def look_up_names():
        while True:
            for name in "xy":
                os.path.exists(f"{first}/{name}")

    for function in (rename_file, look_up_names, look_up_names):
        cluster.start_child(function)
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        for name in "xy":
            try:
                os.close(os.open(f"{first}/{name}", os.O_RDONLY))
            except FileNotFoundError:
                pass
            except OSError as error:
                if error.errno != errno.ESTALE:
                    raise
                return "open() gave ESTALE"
    return None


run_test(test)
