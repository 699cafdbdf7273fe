#!/usr/bin/env python3
"""An upload that is too large for its tree must not delay other uploads, or evict entries (TREE7).

A pool of 128 MiB has 50 MiB of plain files, a tree of 40 MiB with a budget of 100%, and 25 MiB
free. Six clients upload 45 MiB each, which is over half of what the tree can get, and get 413.
An upload of 28 MiB must be answered within 4 s meanwhile. With --eviction there is only one upload
of 45 MiB, and nine tenths of the entries must remain. With --control no upload has 45 MiB.
"""
import os
import socket
import sys
import time

from harness.files import KIB, MIB, write_file
from harness.listener_cluster import ListenerCluster, run_test
from harness.system_calls import get_outcome

ENTRY_COUNT = 160


def begin_upload(host, name, size):
    """Sends all but the last byte."""
    connection = socket.create_connection(("127.0.0.1", host.port), 60)
    header = f"PUT /cache/{name} HTTP/1.1\r\nHost: {host.address}\r\nContent-Length: {size}\r\n\r\n"
    get_outcome(lambda: connection.sendall(header.encode() + bytes(size - 1)))
    time.sleep(0.2)
    return connection


def finish_upload(connection):
    get_outcome(lambda: connection.send(b"x"))


def read_status(connection):
    with connection:
        return get_outcome(lambda: int(connection.recv(100).split()[1]))


def test_uploads(binary, is_control):
    checks_eviction = "--eviction" in sys.argv
    with ListenerCluster(binary, "128M") as cluster:
        host = cluster.start_host()
        cluster.create_tree(f"{host.path}/cache", "--max-size", "100%")
        write_file(f"{host.path}/plain", bytes(50 * MIB))
        for index in range(ENTRY_COUNT):
            host.send_request("PUT", f"/cache/old/{index}", bytes(256 * KIB))
        time.sleep(1.5)
        large_count = 0 if is_control else 1 if checks_eviction else 6
        uploads = [begin_upload(host, f"large{index}", 45 * MIB) for index in range(large_count)]
        other_upload = None if checks_eviction else begin_upload(host, "other", 28 * MIB)
        for upload in uploads:
            finish_upload(upload)
        time.sleep(0.3)
        bugs = []
        if other_upload:
            start_time = time.monotonic()
            finish_upload(other_upload)
            status = read_status(other_upload)
            duration = time.monotonic() - start_time
            print(description := f"the other upload gets {status} after {duration:.1f} s")
            bugs += [description] if duration > 4 else []
        statuses = [read_status(upload) for upload in uploads]
        count = len(os.listdir(f"{host.path}/cache/old"))
        print(description := f"{count} of {ENTRY_COUNT} entries remain after statuses {statuses}")
        if checks_eviction and 201 not in statuses and count < 0.9 * ENTRY_COUNT:
            bugs.append(description)
    return bugs


run_test(test_uploads, timeout=95)
