#!/usr/bin/env python3
"""A budget must not evict a file of an extracted archive whose path ends in cas/xx/DIGEST. With
--control, the archive is one level deeper."""
import hashlib
import os

from harness.files import write_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until


def store_blob(directory, content):
    digest = hashlib.sha256(content).hexdigest()
    os.makedirs(f"{directory}/cas/{digest[:2]}", exist_ok=True)
    write_file(path := f"{directory}/cas/{digest[:2]}/{digest}", content)
    return path


def check_behaviour(fixture):
    tree = fixture.mount_pool(fixture.create_pool("pool")) + "/cache"
    fixture.run_command("cache", "create", tree, "--max-size", "16M")
    fixture_path = store_blob(tree + "/packages" * fixture.is_control + "/store-1.0/testdata", b"x")
    entry_path = store_blob(tree + "/bazel", b"entry")

    def has_evicted_later_entry():
        store_blob(tree + "/bazel", os.urandom(256 << 10))
        return not os.path.exists(entry_path)

    assert wait_until(has_evicted_later_entry, 90)
    return None if os.path.exists(fixture_path) else "the archive's file is gone"


run_test(check_behaviour)
