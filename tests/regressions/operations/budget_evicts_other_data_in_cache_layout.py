#!/usr/bin/env python3
"""A budget must not evict a file of an extracted archive, even if it has a cache's layout within
two levels of the tree's root. With --control, the archive is one level deeper."""
import hashlib
import os

from harness.files import write_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until


def store_object(directory, content):
    digest = hashlib.sha256(content).hexdigest()
    path = f"{directory}/{digest[:2]}/{digest}"
    os.makedirs(os.path.dirname(path), exist_ok=True)
    write_file(path, content)
    return path


def check_behaviour(fixture):
    tree = fixture.mount_pool(fixture.create_pool("pool")) + "/cache"
    fixture.run_command("cache", "create", tree, "--max-size", "16M")
    directory = tree + "/packages" * fixture.is_control + "/store-1.0/testdata"
    paths = [store_object(directory, b"fixture %d" % index) for index in range(20)]
    entries = [store_object(tree + "/bazel/cas", os.urandom(256 << 10)) for _ in range(64)]

    def has_evicted_later_entries():
        store_object(tree + "/bazel/cas", os.urandom(256 << 10))
        return not any(map(os.path.exists, entries))

    assert wait_until(has_evicted_later_entries, 90)
    if missing_count := sum(not os.path.exists(path) for path in paths):
        return f"{missing_count} of the archive's {len(paths)} files are gone"


run_test(check_behaviour)
