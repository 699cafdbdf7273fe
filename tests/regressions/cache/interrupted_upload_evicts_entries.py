#!/usr/bin/env python3
"""An upload that stores no entry must not evict others.

The tree has a budget of 100% of a full pool. A client sends all but the last MiB of a body, and
disconnects. Expected: nine tenths of the entries remain. With --control it sends only the headers.
"""
import os

from harness.files import KIB, MIB
from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError
from cache_steps import begin_upload

ENTRY_COUNT, UPLOAD_SIZE = 440, 40 * MIB


def test_upload(binary, is_control):
    with ListenerCluster(binary, "128M") as cluster:
        host = cluster.start_host()
        cluster.create_tree(f"{host.path}/cache", "--max-size", "100%")
        content = os.urandom(256 * KIB)
        for index in range(ENTRY_COUNT):
            if (status := host.send_request("PUT", f"/cache/old/{index}", content)[0]) != 201:
                raise SetupError(f"PUT of entry {index} returned status {status}")
        initial_count = len(os.listdir(f"{host.path}/cache/old"))
        sent_part = bytes(0 if is_control else UPLOAD_SIZE - MIB)
        begin_upload(host, "/cache/large", UPLOAD_SIZE, sent_part).close()
        assert host.send_request("GET", "/cache/large")[0] == 404
        count = len(os.listdir(f"{host.path}/cache/old"))
        print(f"{count} of {initial_count} entries remain")
        if count < 0.9 * initial_count:
            return ["an interrupted upload has evicted over a tenth of the entries"]
        return []


run_test(test_upload)
