#!/usr/bin/env python3
"""A copy of a running durable primary must not replace the later content of its backup.

The copy is restored in place while both servers are stopped. Expected: after SIGKILL, the backup
serves. After SIGTERM, the member waits, and `promote --force` selects the backup. With --control,
nothing is restored.
"""
import signal
import subprocess

from durable_steps import run_test
from harness.waiting import wait_or_fail


def test(pool, is_control):
    for signal_number in (signal.SIGKILL, signal.SIGTERM):
        mount_point = pool.mount_pool(pool.url)
        index = pool.find_replica("primary")
        directory, copy = pool.disks[index].directory, f"{pool.directory}/{signal_number.name}"
        subprocess.run(["cp", "-a", directory, copy], check=True)
        pool.add_files(mount_point, signal_number.name, 10)
        if signal_number == signal.SIGTERM:
            # Without the arbiter, neither replica raises its term when the other one stops.
            pool.servers[2].kill()
            pool.servers[2].wait()
        pool.stop_servers(signal_number)
        if not is_control:
            subprocess.run(["cp", "-a", f"{copy}/.", directory], check=True)
        pool.start_servers()
        if signal_number == signal.SIGTERM and not is_control:
            def is_waiting():
                return "were restored or copied" in pool.read_log(f"server{index}")

            wait_or_fail(lambda: is_waiting() or "hosts" in pool.fetch_status(), 60, "a decision")
            if not is_waiting():
                return pool.describe_lost_files() or "the restore is not reported"
            pool.run_checked("promote", "--force", pool.url)
        pool.wait_for_redundancy()
        if bug := pool.describe_lost_files():
            return f"after {signal_number.name}, {bug}"


run_test(test, "pair")
