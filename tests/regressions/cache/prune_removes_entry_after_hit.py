#!/usr/bin/env python3
"""`prune` leaves an entry that a completed GET has just used.

200 entries are PUT, and 200 more 3 s later. After another 3 s a client GETs the first 200, and
`prune --max-size` then starts on another host, to remove half. Expected: those 200 remain.
With --control, `prune` starts 2 s after the last response.
"""
import os
import time

from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError

ENTRY_COUNT = 200


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host, pruning_host = cluster.start_host(), cluster.start_host()
        tree = cluster.create_tree(f"{pruning_host.path}/cache")
        for prefix in ("", "unused"):
            for index in range(ENTRY_COUNT):
                host.send_request("PUT", f"/cache/{prefix}{index}", b"x" * 1000)
            time.sleep(3)
        for index in range(ENTRY_COUNT):
            if host.send_request("GET", f"/cache/{index}")[0] != 200:
                raise SetupError(f"GET of entry {index} is no hit")
        time.sleep(2 if is_control else 0)
        cluster.run_command("prune", tree, "--max-size", f"{4 * ENTRY_COUNT}k")
        removed_count = ENTRY_COUNT - sum(name.isdigit() for name in os.listdir(tree))
        if (kept_count := len(os.listdir(tree))) > ENTRY_COUNT:
            return [f"prune kept {kept_count} entries instead of {ENTRY_COUNT}"]
        if removed_count == 0:
            return []
        return [f"prune removed {removed_count} of the {ENTRY_COUNT} most recently used entries"]


run_test(test)
