#!/usr/bin/env python3
"""Following a symbolic link and reading a file count as use, also the second time.

In an independent directory, one program follows a symbolic link every 0.1 s for 7 s, and reads an
entry as often through one descriptor, which it then closes. Halfway, another entry is PUT.
Expected: 1.5 s later, that is the first that `prune` would remove. With --control, the link is last
followed on a host that has never followed it, and each read opens the entry again.
"""
import os
import time

from harness.listener_cluster import ListenerCluster, run_test


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host, other_host = cluster.start_host(), cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache", "--independent")
        host.send_request("PUT", "/cache/entry", b"content")
        os.symlink(".", f"{tree}/link")
        descriptor = os.open(f"{tree}/entry", os.O_RDONLY)
        for index in range(70):
            if index == 35:
                host.send_request("PUT", "/cache/unused", b"content")
            os.stat(f"{tree}/link")
            os.pread(descriptor, 100, 0)
            if is_control:
                os.close(descriptor)
                descriptor = os.open(f"{tree}/entry", os.O_RDONLY)
            time.sleep(0.1)
        os.close(descriptor)
        if is_control:
            os.stat(f"{other_host.path}/cache/link")
        time.sleep(1.5)
        output = cluster.run_command("prune", tree, "--max-age", "0", "--dry-run").stdout
        paths = output.splitlines()
        return [
            f"'{name}' counts as older than an entry from 3.5 s before its last use"
            for name in ("link", "entry")
            if paths.index(f"{tree}/{name}") < paths.index(f"{tree}/unused")
        ]


run_test(test)
