#!/usr/bin/env python3
"""Saturated remote hosts evict a small part of what they write, while `status` shows the budget.
After the load, they evict the tree to far below its budget.

--control offers a fixed, low rate instead of a closed loop.
"""
import time

from harness.files import MIB
from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError
from harness.waiting import wait_until
from cache_steps import measure_directory

HOST_COUNT, CLIENTS_PER_HOST = 4, 128
BUDGET_BYTES = 64 * MIB
WRITTEN_BYTES = 12 * BUDGET_BYTES
MAX_LOAD_SECONDS = 40
MAX_SIZE_RATIO, MIN_SIZE_RATIO = 6, 0.88


def get_used_bytes(status):
    """The tree has all files of the pool, and evicted files are freed at once."""
    used_bytes = status["space"]["data_blocks"]["used"] * status["block_size"]
    return used_bytes - sum(host["reserved_bytes"] for host in status["hosts"])


def check_budget(binary, is_control):
    with ListenerCluster(binary, size="2G", is_remote=True) as cluster:
        hosts = [cluster.start_host() for _ in range(HOST_COUNT)]
        tree = f"{hosts[0].path}/cache"
        cluster.create_tree(tree, "--independent", "--max-size", str(BUDGET_BYTES))
        urls = [f"http://127.0.0.1:{host.port}/cache" for host in hosts]
        load = cluster.start_process(
            "bench", "bench", *urls, "--keep", "--external-eviction", "--sizes", "20k",
            "--clients", str(CLIENTS_PER_HOST), "--duration", f"{MAX_LOAD_SECONDS}s",
            *(["--rate", "1000"] if is_control else []),
        )  # fmt: skip
        max_used_bytes = 0
        try:
            while load.poll() is None:
                time.sleep(0.5)
                status = cluster.get_status()
                max_used_bytes = max(max_used_bytes, get_used_bytes(status))
                if max(status["cache_trees"][0]["stored_bytes"], max_used_bytes) > WRITTEN_BYTES:
                    break
        finally:
            load.terminate()
            load.wait()
        if max_used_bytes < BUDGET_BYTES:
            raise SetupError(f"the load has stored only {max_used_bytes} bytes")
        violations = []
        if max_used_bytes > MAX_SIZE_RATIO * BUDGET_BYTES:
            violations.append(f"the tree took {max_used_bytes / BUDGET_BYTES:.1f} times its budget")
        used_sizes = []

        def has_eviction_ended():
            used_sizes.append(get_used_bytes(cluster.get_status()))
            return len(used_sizes) > 3 and len(set(used_sizes[-4:])) == 1

        if not wait_until(has_eviction_ended, 50, interval=1):
            raise SetupError("the hosts still evict 50 s after the load")
        if any(host.process.poll() is not None for host in hosts):
            raise SetupError("a mount daemon has exited")
        ratio = measure_directory(tree)[1] / BUDGET_BYTES
        print(f"size ratio: {max_used_bytes / BUDGET_BYTES:.2f} at most, {ratio:.2f} at the end")
        if ratio < MIN_SIZE_RATIO:
            violations.append(f"the tree ends at {ratio:.0%} of its budget")
        return violations


run_test(check_budget)
