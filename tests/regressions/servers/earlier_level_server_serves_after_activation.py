#!/usr/bin/env python3
"""After `upgrade --activate`, a server of the earlier level joins, and becomes a primary.

It must exit and name both levels: on a machine without member 0, on an empty replacement of the
first machine, and if it starts before the servers of member 0. --control skips the activation.
"""
import glob
import os
import signal

from harness.ring_cluster import run_test
from harness.waiting import wait_until

# Both exceed the program's own highest level, which POOLFS_TEST_HIGHEST_LEVEL can only raise.
EARLIER, LATER = 100, 101
REFUSAL = f"active level is {LATER}, and this poolfs supports only levels up to {EARLIER}"


def start_server(ring, index, highest_level):
    os.environ["POOLFS_TEST_HIGHEST_LEVEL"] = str(highest_level)
    ring.start_server(index)
    os.environ["POOLFS_TEST_HIGHEST_LEVEL"] = str(LATER)


def check_refusal(ring, index):
    """Returns True if server `index` exits with the refusal. Then starts its later release."""
    has_exited = wait_until(lambda: ring.servers[index].poll() is not None, 15)
    is_refused = has_exited and REFUSAL in ring.read_log(f"server{index}", 1)
    ring.stop_server(index, signal.SIGTERM)
    start_server(ring, index, LATER)
    assert ring.wait_for_redundancy(), ring.read_log(f"server{index}")
    return is_refused


def test(ring, is_control):
    for index in range(3):
        ring.stop_server(index, signal.SIGTERM)
        start_server(ring, index, EARLIER if is_control else LATER)
        assert ring.wait_for_redundancy()
    if is_control:
        return None
    activation = ring.run_command("upgrade", ring.url, "--activate")
    assert activation.returncode == 0, activation.stderr

    ring.stop_server(2, signal.SIGTERM)
    start_server(ring, 2, EARLIER)
    if not check_refusal(ring, 2):
        return "a server of the earlier level runs on the machine without member 0"

    ring.stop_server(0, signal.SIGTERM)
    for path in glob.glob(ring.get_pool_path("0*")):
        os.unlink(path)
    start_server(ring, 0, EARLIER)
    if not check_refusal(ring, 0):
        return "a server of the earlier level runs on an empty machine"

    for index in range(3):
        ring.stop_server(index, signal.SIGTERM)
    listening_count = ring.read_log("server2", 10_000).count("listening on")
    start_server(ring, 2, EARLIER)
    assert wait_until(
        lambda: ring.read_log("server2", 10_000).count("listening on") > listening_count, 15
    )
    for index in (0, 1):
        start_server(ring, index, LATER)
    if not check_refusal(ring, 2):
        return "a server of the earlier level keeps running after the start of member 0"
    return None


run_test(test)
