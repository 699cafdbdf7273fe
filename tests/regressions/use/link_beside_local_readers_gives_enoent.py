#!/usr/bin/env python3
"""link() gives ENOENT for a name that exists at every instant (P2).

Two hosts keep publishing one cache entry by rename(). A third hard-links the entry into its build
directory: beside its own processes that stat() and read the entry, alone on a mount with
--allow-other, and alone through a symbolic link. With --control, another entry is published.
"""
import collections
import os
import time

from harness.files import read_file, write_file
from harness.ring_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError

DURATION = 8
ENTRY = "cache/cas/" + "1" * 64
OTHER_ENTRY = "cache/cas/" + "2" * 64


def repeat_call(function, *arguments):
    deadline = time.monotonic() + DURATION
    while time.monotonic() < deadline:
        function(*arguments)


def publish_entry(path):
    temporary_path = f"{path}.{os.getpid()}.tmp"
    write_file(temporary_path, b"object")
    os.rename(temporary_path, path)


def link_entry(source, target, outcomes):
    # With a directory descriptor, Python calls linkat() with AT_SYMLINK_FOLLOW.
    descriptor = os.open("/", os.O_PATH)
    error = get_errno_name(lambda: os.link(source, target, src_dir_fd=descriptor))
    os.close(descriptor)
    outcomes[error] += 1
    if not error:
        os.unlink(target)


def find_bug(ring, is_control):
    consumer, *publishers = (ring.mount_pool() for _ in range(3))
    shared_consumer = ring.mount_pool("--allow-other")
    if ring.run_command("cache", "create", f"{consumer}/cache").returncode != 0:
        raise SetupError("cache create failed")
    os.mkdir(f"{consumer}/cache/cas")
    os.mkdir(f"{consumer}/build")
    write_file(f"{consumer}/{ENTRY}", b"object")
    os.symlink(ENTRY, f"{consumer}/latest")
    entry = OTHER_ENTRY if is_control else ENTRY
    cases = {
        "beside readers": (consumer, ENTRY, (os.stat, read_file)),
        "with --allow-other": (shared_consumer, ENTRY, ()),
        "through a symbolic link": (consumer, "latest", ()),
    }
    violations = []
    for description, (mount_point, name, readers) in cases.items():
        source, outcomes = f"{mount_point}/{name}", collections.Counter()
        calls = [(publish_entry, f"{host}/{entry}") for host in publishers]
        calls += [(reader, source) for reader in readers]
        pids = [ring.start_child(repeat_call, *call) for call in calls]
        repeat_call(link_entry, source, f"{mount_point}/build/input.o", outcomes)
        if any(ring.wait_for_child(pid) != 0 for pid in pids):
            raise SetupError("a publisher or a reader failed")
        violations += [
            f"{description}, link() gave {error} in {count} of {outcomes.total()} calls"
            for error, count in outcomes.items()
            if error
        ]
    return violations


run_test(find_bug)
