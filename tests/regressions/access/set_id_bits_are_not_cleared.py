#!/usr/bin/env python3
"""The set-user-ID bit is cleared by the same calls as on tmpfs.

The calls are chown(-1, -1) by the owner, and a write and a truncation by user 0 without
CAP_FSETID, as in a container that drops its capabilities. With --control they are chown to the same
owner, and a write and a truncation by an ordinary user.
"""
import ctypes
import os

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.listener_cluster import run_test
from harness.system_calls import check_call_result, libc
from harness.users import run_in_child, switch_user
from harness.verdict import SetupError

OWNER_ID = 2001


def drop_capabilities():
    header, empty_sets = (ctypes.c_uint32 * 2)(0x20080522, 0), (ctypes.c_uint32 * 6)()
    check_call_result(libc.capset(header, empty_sets))


def collect_modes(directory, is_control):
    become_writer = (lambda: switch_user(OWNER_ID + 1)) if is_control else drop_capabilities
    calls = {
        "chown": lambda path: (
            switch_user(OWNER_ID),
            os.chown(path, OWNER_ID if is_control else -1, -1),
        ),
        "write": lambda path: (become_writer(), os.write(os.open(path, os.O_WRONLY), b"x")),
        "truncate": lambda path: (become_writer(), os.truncate(path, 1)),
    }
    modes = {}
    for name, call in calls.items():
        path = f"{directory}/{name}"
        write_file(path, b"content", mode=0o4777, owner=(OWNER_ID, OWNER_ID))
        if isinstance(outcome := run_in_child(lambda: call(path)), str):
            raise SetupError(f"{name} of {path} gives {outcome}")
        modes[name] = os.stat(path).st_mode & 0o7777
    return modes


def test(binary, is_control):
    with AccessCluster(binary) as cluster:
        expected = collect_modes(cluster.directory, is_control)
        actual = collect_modes(cluster.start_host("--allow-other").path, is_control)
        return [
            f"{name} leaves mode {actual[name]:o}, but {expected[name]:o} on tmpfs"
            for name in expected
            if actual[name] != expected[name]
        ]


run_test(test)
