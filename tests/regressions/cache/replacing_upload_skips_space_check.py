#!/usr/bin/env python3
"""In a tree without a budget, an upload above the free space gets 507 before it takes any space.

The name has an object of 120 MiB, about 30 MiB are free, and `prune --min-free 20M --watch` runs.
A client uploads 120 MiB of other bytes to that name at about 25 MiB/s.
Expected: prune removes no entry for the upload. --control uploads one byte more.
"""
import os
import time

from harness.files import KIB, MIB
from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError

SIZE = 120 * MIB


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host = cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache")
        entry_count = 0
        while os.statvfs(tree).f_bavail * 4 * KIB > SIZE + 30 * MIB:
            entry_count += 1
            if host.send_request("PUT", f"/cache/old/{entry_count}", bytes(256 * KIB))[0] != 201:
                raise SetupError(f"the PUT of entry {entry_count} has failed")
        if host.send_request("PUT", "/cache/large", os.urandom(SIZE))[0] != 201:
            raise SetupError("the first PUT of /cache/large has failed")
        prune = cluster.start_process(
            "prune", "prune", tree, "--min-free", "20M", "--watch", "--interval", "100ms"
        )

        def generate_parts():
            for _ in range(SIZE // MIB):
                time.sleep(0.04)
                yield b"n" * MIB
            yield b"n" * is_control

        try:
            status, _ = host.send_request(
                "PUT", "/cache/large", generate_parts(), {"Content-Length": str(SIZE + is_control)}
            )
        finally:
            prune.kill()
            prune.wait()
        count = len(os.listdir(f"{tree}/old")) if os.path.exists(f"{tree}/old") else 0
        summary = f"the PUT gets {status}, and {count} of {entry_count} older entries remain"
        print(summary)
        return [] if count == entry_count else [summary]


run_test(test)
