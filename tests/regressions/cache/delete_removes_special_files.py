#!/usr/bin/env python3
"""The listener serves only regular files, so a DELETE of another kind of file removes nothing.

GET gives 404 for a symbolic link and a FIFO. Expected: `DELETE` with `If-Match: *` leaves both.
With --control, the method is GET.
"""
import os

from harness.listener_cluster import ListenerCluster, run_test


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host = cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache")
        os.symlink("target", f"{tree}/link")
        os.mkfifo(f"{tree}/fifo")
        statuses = {
            name: host.send_request(
                "GET" if is_control else "DELETE", f"/cache/{name}", headers={"If-Match": "*"}
            )[0]
            for name in ("link", "fifo")
        }
        return [
            f"DELETE removed '{name}' with status {status}"
            for name, status in statuses.items()
            if not os.path.lexists(f"{tree}/{name}")
        ]


run_test(test)
