#!/usr/bin/env python3
"""A pool whose pages have different ages must be refused.

A copy reads the start of a mapped pool while its only mount renames a file. The daemon is stopped
within the same tick of the clock, the copy is written back under it, and it is killed. Expected: a
new mount is refused. With --control, the daemon is stopped in a later tick.
"""
import mmap
import os
import signal
import subprocess
import sys
import time

from harness.files import write_file
from harness.ring_cluster import run_test

DIRTY_FLAG = slice(2048, 2064)
PREFIX_SIZE = 512 << 10
RENAME_PROGRAM = "import os\nwhile True: os.rename('a', 'b'); os.rename('b', 'a')"


def take_torn_prefix(memory, daemon, is_control):
    """Returns with the daemon stopped, or returns None after 30 s."""
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        prefix = memory[:PREFIX_SIZE]
        time.sleep(0.05 if is_control else 0.0001)
        daemon.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, daemon.pid, os.WSTOPPED)
        is_same_tick = prefix[DIRTY_FLAG] == memory[DIRTY_FLAG]
        if is_same_tick != is_control and prefix != memory[:PREFIX_SIZE]:
            return prefix
        daemon.send_signal(signal.SIGCONT)
        time.sleep(0.005)


def test(ring, is_control):
    ring.url = ring.directory + "/mapped"
    assert ring.run_command("mkfs", ring.url, "--size", "16M", "--max-hosts", "2").returncode == 0
    path = ring.mount_pool()
    daemon = ring.mounts[-1][0]
    write_file(path + "/a", b"content")
    program = subprocess.Popen(
        [sys.executable, "-c", RENAME_PROGRAM], cwd=path, stderr=subprocess.DEVNULL
    )
    try:
        with open(ring.url, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            prefix = take_torn_prefix(memory, daemon, is_control)
            if prefix is None:
                return None
            file.write(prefix)
    finally:
        for process in (daemon, program):
            process.kill()
            process.wait()
    try:
        ring.mount_pool()
    except RuntimeError as error:
        if "fsck --accept" in str(error):
            return None
    return "the torn copy is not recognized"


run_test(test)
