#!/usr/bin/env python3
"""A move must end on the new machine, also if that restarts before the old one is stopped.

Expected: soon after the restart, only machines of the new list have a role.
--control omits the restart.
"""
import signal
import time

from harness.ring_cluster import run_test
from harness.waiting import wait_until
from move_steps import Move


def test(ring, is_control):
    move = Move(ring)
    move.start_new_server()
    assert wait_until(lambda: move.count_retirements() == 2, 40, interval=0.1)
    assert move.wait_for_completion(20)
    if not is_control:
        ring.stop_server(3, signal.SIGTERM)
        time.sleep(2)
        move.start_new_server()
    if not move.wait_for_completion(30):
        print(ring.run_command("status", ring.url).stdout.split("MEMBER")[-1])
        return "the retired machine has roles again, and the new one stays unassigned"


run_test(test, server_options=("--failover-timeout", "2s"))
