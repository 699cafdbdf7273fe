#!/usr/bin/env python3
"""Two descriptors of one file on one host must stay coherent after another host has renamed it.

A process that the daemon may not trace maps a file and calls realpath() on it. The other host
renames the file, and the process opens the new name. untraceable_steps.py describes the users and
the options. Needs Linux 6.6.
"""
import functools
import mmap
import os

from harness.files import read_file, write_file
from harness.listener_cluster import run_test
from harness.system_calls import libc
from untraceable_steps import check_cases


def open_both_names(first, second, flags):
    write_file(second, b"0000")
    mapping = mmap.mmap(os.open(first, os.O_RDWR), 4)
    libc.realpath(first.encode(), None)
    os.rename(second, f"{second}.new")
    return mapping, os.open(f"{first}.new", flags)


def write_after_store(first, second):
    mapping, descriptor = open_both_names(first, second, os.O_WRONLY)
    mapping[:] = b"old!"
    os.write(descriptor, b"new!")
    os.fsync(descriptor)
    mapping.flush()
    return read_file(f"{second}.new")


def publish_after_store(first, second):
    mapping, _ = open_both_names(first, second, os.O_RDONLY)
    mapping[:] = b"new!"
    os.link(f"{first}.new", f"{first}.published")
    return read_file(f"{second}.published")


def read_after_store(first, second):
    mapping, descriptor = open_both_names(first, second, os.O_RDONLY)
    mapping[:] = b"new!"
    return os.read(descriptor, 4)


def map_both_names(first, second):
    mapping, descriptor = open_both_names(first, second, os.O_RDWR)
    mapping[:] = b"new!"
    return mmap.mmap(descriptor, 4)[:]


CASES = (write_after_store, publish_after_store, read_after_store, map_both_names)
run_test(functools.partial(check_cases, [(case, b"new!") for case in CASES]))
