#!/usr/bin/env python3
"""`fsck --repair` must succeed on an intact pool whose member 0 has two copies, and member 1 one.

--control gives member 1 a second copy too.
"""
import subprocess

from harness.files import write_file
from layout_steps import run_test


def test(layout, is_control):
    layout.start_members({0, 1} if is_control else {0})
    write_file(layout.mount_pool() + "/file", b"content")
    try:
        result = layout.run_command("fsck", "--repair", layout.url)
    except subprocess.TimeoutExpired:
        return "`fsck --repair` of a pool with one file does not end in 30 s"
    if result.returncode not in (0, 3):
        return f"`fsck --repair` exits with {result.returncode}: {result.stderr}"


run_test(test)
