#!/usr/bin/env python3
"""On a full pool, a PUT evicts from the tree that it stores into, not from a tree around that one.

Case 1: the outer tree has a budget and is within its protected share. PUTs flood the inner tree,
which has no budget. Expected: they end with 507, and the outer tree keeps all entries.
Case 2: only the inner tree has a budget, and a file outside both fills the pool. Expected: a PUT
into the inner tree succeeds, since that tree has entries to evict.
With --control, the two trees are siblings.
"""
import os
import time

from harness.files import KIB
from harness.listener_cluster import ListenerCluster, run_test
from cache_steps import fill_pool, publish_entry

ENTRY_COUNT = 256
BODY = b"b" * (512 * KIB)


def check_flood(binary, inner):
    with ListenerCluster(binary, "256M") as cluster:
        host = cluster.start_host()
        cluster.create_tree(host.path + inner)
        outer = cluster.create_tree(f"{host.path}/outer", "--max-size", "32M")
        for key in range(ENTRY_COUNT):
            publish_entry(outer, key, 64 * KIB)
        time.sleep(0.5)
        for index in range(1000):
            status, _ = host.send_request("PUT", f"{inner}/object{index}", BODY)
            if status != 201:
                break
        count = len(os.listdir(f"{outer}/cas"))
        print(f"case 1: PUT {index} got {status}; the outer tree has {count} entries")
        return (
            []
            if count == ENTRY_COUNT
            else [f"PUTs to another tree left a protected tree {count} of {ENTRY_COUNT} entries"]
        )


def check_refusal(binary, inner):
    with ListenerCluster(binary, "256M") as cluster:
        host = cluster.start_host()
        tree = cluster.create_tree(host.path + inner, "--max-size", "32M")
        cluster.create_tree(f"{host.path}/outer")
        for key in range(ENTRY_COUNT):
            publish_entry(tree, key, 64 * KIB)
        time.sleep(0.5)
        fill_pool(f"{host.path}/filler")
        statuses = [
            host.send_request("PUT", f"{inner}/object{index}", BODY)[0] for index in range(10)
        ]
        count = len(os.listdir(f"{tree}/cas"))
        print(f"case 2: statuses {statuses}; the inner tree has {count} entries")
        return (
            []
            if 507 not in statuses or count == 0
            else [
                f"{statuses.count(507)} of 10 PUTs got 507 in a tree with a budget and"
                f" {count} entries"
            ]
        )


def test(binary, is_control):
    inner = "/inner" if is_control else "/outer/inner"
    return check_flood(binary, inner) + check_refusal(binary, inner)


run_test(test)
