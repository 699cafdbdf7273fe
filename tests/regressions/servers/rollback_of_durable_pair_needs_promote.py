#!/usr/bin/env python3
"""An earlier release counts a replica as restored unless its start file is `.NAME.start`.

Expected: the pair resumes without `.NAME.start2`, after each of two stops and two kills. With
--control, no file is removed.
"""
import pathlib
import signal

from durable_steps import run_test
from harness.waiting import wait_or_fail


def test(pool, is_control):
    for signal_number in [signal.SIGTERM] * 2 + [signal.SIGKILL] * 2:
        pool.stop_servers(signal_number)
        for disk in [] if is_control else pool.disks:
            pathlib.Path(disk.directory, ".pool.start2").unlink(missing_ok=True)
        pool.start_servers()

        def is_waiting():
            return "were restored or copied" in pool.read_log("server0")

        wait_or_fail(lambda: is_waiting() or "hosts" in pool.fetch_status(), 60, "a decision")
        if is_waiting():
            return f"after {signal_number.name}, the pair waits for `promote --force`"
        pool.wait_for_redundancy()


run_test(test, "pair")
