#!/usr/bin/env python3
"""`prune --max-age` exits 0 only if every entry was used within that age.

An entry is open with O_NOATIME, as by a backup, and was last used 4 s ago. `prune --max-age 2s`
must keep it. Expected: exit status 1, as with an unmet --max-size. With --control, it is not open.
"""
import os
import time

from harness.listener_cluster import ListenerCluster, run_test


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host = cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache")
        host.send_request("PUT", "/cache/entry", b"content")
        if not is_control:
            os.open(f"{tree}/entry", os.O_RDONLY | os.O_NOATIME)
        time.sleep(4)
        result = cluster.run_command("prune", tree, "--max-age", "2s", check=False)
        print(result.stdout, end="")
        if result.returncode == 0 and os.path.exists(f"{tree}/entry"):
            return ["prune exits 0, and an entry that is older than --max-age remains"]
        return []


run_test(test)
