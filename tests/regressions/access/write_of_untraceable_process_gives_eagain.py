#!/usr/bin/env python3
"""Blocking write() and ftruncate() calls must succeed although the daemon may not trace the caller.

A process opens a file on one host, changes its size on the other, and then writes or truncates at
the old size. untraceable_steps.py describes the users and the options.
"""
import functools
import os

from harness.files import read_file, write_file
from harness.listener_cluster import run_test
from untraceable_steps import check_cases


def open_beside_other_writer(first, second):
    descriptor = os.open(first, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
    write_file(second, b"second")
    return descriptor


def write_at_old_size(first, second):
    os.write(open_beside_other_writer(first, second), b"first host")
    return read_file(second)


def truncate_to_old_size(first, second):
    os.ftruncate(open_beside_other_writer(first, second), 0)
    return read_file(second)


CASES = ((write_at_old_size, b"first host"), (truncate_to_old_size, b""))
run_test(functools.partial(check_cases, CASES))
