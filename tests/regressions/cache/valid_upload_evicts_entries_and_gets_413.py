#!/usr/bin/env python3
"""An upload below half of its tree's space must succeed, or be refused before it evicts anything.

One tree with the budget 100% fills the pool. A single client uploads an object of 40% of the tree's
size at about 50 MB/s, with Content-Length. With --control a mount writes the same file instead.
"""
import http.client
import os
import time

from harness.listener_cluster import ListenerCluster, run_test

PART = os.urandom(1 << 20)
ENTRY_SIZE = 128 << 10


def generate_parts(count):
    for _ in range(count):
        time.sleep(0.02)
        yield PART


def upload_object(host, part_count):
    connection = http.client.HTTPConnection("127.0.0.1", host.port, timeout=30)
    headers = {"Content-Length": part_count * len(PART)}
    try:
        connection.request("PUT", "/cache/large", generate_parts(part_count), headers)
    except ConnectionError:
        pass
    response = connection.getresponse()
    return response.status, response.read().decode().strip()


def write_object(host, part_count):
    with open(f"{host.path}/cache/large", "wb") as file:
        for part in generate_parts(part_count):
            file.write(part)
    return 201, ""


def test_upload(binary, is_control):
    with ListenerCluster(binary, size="512M", is_remote=True) as cluster:
        host = cluster.start_host()
        cluster.create_tree(f"{host.path}/cache", "--max-size", "100%")
        for index in range((512 << 20) // ENTRY_SIZE):
            assert host.send_request("PUT", f"/cache/small/{index}", PART[:ENTRY_SIZE])[0] == 201
        time.sleep(3)
        old_count = len(os.listdir(f"{host.path}/cache/small"))
        tree_size = old_count * ENTRY_SIZE >> 20
        part_count = tree_size * 2 // 5
        status, text = (write_object if is_control else upload_object)(host, part_count)
        new_count = len(os.listdir(f"{host.path}/cache/small"))
    if status == 201 or new_count > old_count * 0.95:
        return []
    return [
        f"a PUT of {part_count} MiB into a tree of {tree_size} MiB evicts"
        f" {old_count - new_count} of {old_count} entries, and then gives {status}: {text}"
    ]


run_test(test_upload)
