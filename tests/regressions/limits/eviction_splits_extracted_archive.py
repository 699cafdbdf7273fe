#!/usr/bin/env python3
"""A file of an extracted archive is no cache entry, so a budget does not evict it, even if its path
ends like one. With --control, the archive's data files have other names.
"""
import hashlib
import os
import subprocess
import time

from harness.files import write_file
from harness.mount_cluster import run_test


def test_archive(cluster, is_control):
    (host,) = cluster.start_hosts(1)
    subprocess.run(
        [cluster.binary, "cache", "create", f"{host}/cache", "--max-size", "16M"], check=True
    )
    paths = []
    for index in range(20):
        digest = hashlib.sha256(b"fixture %d" % index).hexdigest()
        paths.append(
            f"{host}/cache/packages/store-1.0/testdata/{digest[:2]}/{digest}"
            f"{'.bin' if is_control else ''}"
        )
        os.makedirs(os.path.dirname(paths[-1]), exist_ok=True)
        write_file(paths[-1], b"x" * 4096)
    write_file(f"{host}/cache/packages/store-1.0/.extracted", b"")
    os.makedirs(f"{host}/cache/bazel/cas")
    for index in range(256):
        content = os.urandom(256 << 10)
        write_file(f"{host}/cache/bazel/cas/{hashlib.sha256(content).hexdigest()}", content)
        time.sleep(0.01)
    time.sleep(5)
    missing_count = sum(not os.path.exists(path) for path in paths)
    if 0 < missing_count and os.path.exists(f"{host}/cache/packages/store-1.0/.extracted"):
        return (
            f"{missing_count} of {len(paths)} files of the archive are gone, and its marker file"
            " stays"
        )


run_test(test_archive)
