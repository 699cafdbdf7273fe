#!/usr/bin/env python3
"""The count of a short append must equal the bytes that it has stored, also beside `fence`.

A program appends 16 MiB with File::append(), while its host is fenced every 0.1 s. With --mount it
uses write() with O_APPEND, and continues after each short count, as libc and Python do. If no call
fails, the file must then have 16 MiB. With --control nothing is fenced.
"""
import json
import os
import sys
import threading
import time

from harness.library_cluster import run_test

PARTITION_COUNT = 2
CONTENT_SIZE = 16 << 20
DURATION = 40
SOURCE = r"""
int main(int, char** arguments) {
  const auto host = join_pool(arguments[1]);
  File file = REQUIRE(host->open_at(kRoot, kRootInode, "log", O_CREAT | O_RDWR, 0644));
  const Bytes content = make_bytes(16 << 20, 1);
  for (const double end_time = get_seconds() + 40; get_seconds() < end_time;) {
    if (!file.set_attributes(kRoot, {.size = 0})) continue;
    const Result<size_t> count = file.append(kRoot, content);
    const auto attributes = host->get_attributes(kRoot, file.get_initial_attributes().inode);
    if (!count || !attributes || *count == attributes->size) continue;
    printf("append() returns %zu, and has stored %lu bytes\n", *count, attributes->size);
    exit_program(1);
  }
}
"""


def fence_hosts(cluster, url, is_finished):
    while not is_finished.wait(0.1):
        for host in json.loads(cluster.run_command("status", url, "--json").stdout)["hosts"]:
            if host["state"] == "live":
                cluster.run_command("fence", url, host["index"], check=False)


def append_through_mount(path):
    content = memoryview(os.urandom(CONTENT_SIZE))
    end_time = time.monotonic() + DURATION
    while time.monotonic() < end_time:
        counts = []
        try:
            with open(path, "ab", buffering=0) as file:
                file.truncate(0)
                while sum(counts) < CONTENT_SIZE:
                    offset = sum(counts)
                    counts.append(file.write(content[offset:]))
            size = os.stat(path).st_size
        except OSError:
            continue
        if size != CONTENT_SIZE:
            return f"the writes return {counts}, in total {CONTENT_SIZE}, and store {size} bytes"
    return None


def test_append(cluster, is_control):
    cluster.make_pool("--size", "512M", "--max-hosts", "16", "--partitions", PARTITION_COUNT)
    url = "tcp://" + ",".join(
        cluster.start_server(f"{cluster.pool_path}{index or ''}").removeprefix("tcp://")
        for index in range(PARTITION_COUNT)
    )
    uses_library = "--mount" not in sys.argv
    program = cluster.build_program(SOURCE) if uses_library else None
    mount = None if uses_library else cluster.start_mount("mount", url)
    is_finished = threading.Event()
    thread = threading.Thread(target=fence_hosts, args=(cluster, url, is_finished))
    if not is_control:
        thread.start()
    try:
        if uses_library:
            return cluster.run_program(program, url)
        return append_through_mount(f"{mount}/log")
    finally:
        is_finished.set()
        if not is_control:
            thread.join()


run_test(test_append)
