#!/usr/bin/env python3
"""`prune --max-age` leaves an entry that a completed GET has just used.

200 entries are PUT and left unused for 6 s. A client then GETs all of them, and after the last
response `prune --max-age 5s` starts on another host. Expected: all 200 remain, since each was
used less than a second ago. With --control, `prune` starts 2 s after the last response.
"""
import os
import time

from listener_harness import Cluster, SetupError, run_test

ENTRY_COUNT = 200


def test(binary, is_control):
    with Cluster(binary) as cluster:
        host, pruning_host = cluster.start_host(), cluster.start_host()
        tree = cluster.create_tree(f"{pruning_host.path}/cache")
        for index in range(ENTRY_COUNT):
            host.send_request("PUT", f"/cache/{index}", b"x" * 1000)
        time.sleep(6)
        start_time = time.monotonic()
        for index in range(ENTRY_COUNT):
            if host.send_request("GET", f"/cache/{index}")[0] != 200:
                raise SetupError(f"GET of entry {index} is no hit")
        time.sleep(2 if is_control else 0)
        print(cluster.run_command("prune", tree, "--max-age", "5s", check=False).stdout, end="")
        max_age = time.monotonic() - start_time
        if max_age > 4:
            raise SetupError(f"the GETs and prune took {max_age:.1f} s")
        removed_count = ENTRY_COUNT - len(os.listdir(tree))
        if removed_count == 0:
            return []
        return [
            f"--max-age 5s removed {removed_count} of {ENTRY_COUNT} entries that were read in "
            f"the last {max_age:.2f} s"
        ]


run_test(test)
