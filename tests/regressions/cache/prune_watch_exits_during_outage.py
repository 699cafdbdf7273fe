#!/usr/bin/env python3
"""`prune --watch` outlasts an outage of the memory server.

The server is stopped until calls on the mount have failed for 3 s, and is started again. Expected:
the pruner still runs, and removes a new entry. With --control, there is no outage.
"""
import os
import time

from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError
from harness.waiting import wait_until
from cache_steps import publish_entry


def can_list(path):
    try:
        os.listdir(path)
    except OSError:
        return False
    return True


def test(binary, is_control):
    with ListenerCluster(binary, is_remote=True) as cluster:
        tree = cluster.create_tree(f"{cluster.start_host().path}/cache")
        pruner = cluster.start_process(
            "prune", "prune", tree, "--max-size", "0", "--watch", "--interval", "100ms"
        )
        try:
            path = publish_entry(tree, 1, 100)
            if not wait_until(lambda: not os.path.exists(path), 30):
                raise SetupError("prune --watch has not started")
            if not is_control:
                cluster.server.terminate()
                cluster.server.wait()
                if not wait_until(lambda: not can_list(tree), 40):
                    raise SetupError("the mount gives no error without its server")
                time.sleep(3)
                cluster.start_server()
                wait_until(lambda: can_list(tree), 30)
            path = publish_entry(tree, 0, 100)
            wait_until(lambda: pruner.poll() is not None or not os.path.exists(path), 40)
            if pruner.poll() is not None:
                return [f"prune --watch exited with {pruner.returncode}"]
            return ["prune --watch removes nothing any more"] if os.path.exists(path) else []
        finally:
            pruner.kill()
            pruner.wait()


run_test(test)
