#!/usr/bin/env python3
"""A move must end on the new machine, also if that is paused before the old one is stopped.

Expected: soon after the pause, only machines of the new list have a role.
--control omits the pause.
"""
import signal

from harness.ring_cluster import run_test
from harness.waiting import wait_until
from move_steps import Move


def test(ring, is_control):
    move = Move(ring)

    def count_joins():
        return ring.read_log("server2", 1000).count("it has caught up")

    def has_joined_again(previous_count):
        ring.run_command("status", ring.url)  # Without a host's request, a failover is deferred.
        return count_joins() >= previous_count + 2

    move.start_new_server()
    assert wait_until(lambda: move.count_retirements() >= 2, 60)
    assert move.wait_for_completion(30)
    if not is_control:
        join_count = count_joins()
        ring.servers[3].send_signal(signal.SIGSTOP)
        assert wait_until(lambda: has_joined_again(join_count), 60)
        ring.servers[3].send_signal(signal.SIGCONT)
    if not move.wait_for_completion(60):
        print(ring.run_command("status", ring.url).stdout.split("MEMBER")[-1])
        return "the retired machine has roles again, and the new one waits without a role"


run_test(test, server_options=("--failover-timeout", "5s"))
