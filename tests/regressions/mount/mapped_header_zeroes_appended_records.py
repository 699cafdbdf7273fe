#!/usr/bin/env python3
"""Three processes on each of two hosts store into the first 8 bytes of a file through a mapping,
and append records to it. Expected: every confirmed record stays. With --control, they load instead
of storing. --variant lists further calls (fstat, chmod, link), and `one` maps the file on one host
only.
"""
import mmap
import os
import random
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name
from harness.verdict import SetupError

WORKER_COUNT, RECORD_COUNT, MAX_ROUND_COUNT = 6, 40, 50


def append_records(path, worker_index, options, is_control):
    random.seed()
    is_mapping = "one" not in options or worker_index % 2 == 0
    descriptor = os.open(path, (os.O_RDWR if is_mapping else os.O_WRONLY) | os.O_APPEND)
    header = mmap.mmap(descriptor if is_mapping else -1, 8)
    for record_index in range(RECORD_COUNT):
        if header[worker_index] and not is_control:
            header[worker_index] = ord("A") + record_index
        call = random.choice(options)
        if call == "fstat":
            os.fstat(descriptor)
        elif call == "chmod":
            os.fchmod(descriptor, 0o644)
        elif call == "link":
            os.link(path, f"{path}.{worker_index}")
            os.unlink(f"{path}.{worker_index}")
        os.write(descriptor, b"%d%06d\n" % (worker_index, record_index))
        time.sleep(0.0002)
    return int(get_errno_name(header.flush) is not None)


def test_appends(cluster, is_control):
    hosts, options = cluster.start_hosts(2), (cluster.arguments.variant or "fstat").split(",")
    deadline, round_count = time.monotonic() + 40, 0
    while time.monotonic() < deadline and round_count < MAX_ROUND_COUNT:
        round_count += 1
        paths = [f"{host}/{round_count}" for host in hosts]
        write_file(paths[0], b".......\n")
        pids = [
            cluster.start_child(append_records, paths[index % 2], index, options, is_control)
            for index in range(WORKER_COUNT)
        ]
        statuses = [cluster.wait_for_child(pid) for pid in pids]
        if set(statuses) - {0, 1}:
            raise SetupError(f"exit statuses: {statuses}")
        content = read_file(paths[0])
        lost_count = sum(
            b"%d%06d\n" % (worker_index, record_index) not in content
            for worker_index in range(WORKER_COUNT)
            for record_index in range(RECORD_COUNT)
        )
        if lost_count:
            return (
                f"round {round_count} lost {lost_count} records: {content.count(0)} zero bytes from"
                f" offset {content.find(0)} of {len(content)}; {sum(statuses)} msync calls failed"
            )


run_test(test_appends)
