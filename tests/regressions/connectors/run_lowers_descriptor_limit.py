#!/usr/bin/env python3
"""Under `poolfs run`, a process must be able to open RLIMIT_NOFILE descriptors.

A process with the usual limit of 1,024 makes 40 lookups on the mount, and then opens a file until
EMFILE. With --control it runs without `poolfs run`.
"""
import subprocess

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test

SOURCE = """
import errno, os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
for _ in range(40):
    os.stat(sys.argv[1])
descriptors = []
try:
    while True:
        descriptors.append(os.open(sys.argv[1], os.O_RDONLY))
except OSError as error:
    assert error.errno == errno.EMFILE
print(len(descriptors))
"""


def test_limit(binary, is_control):
    with ClientCluster(binary) as cluster:
        path = f"{cluster.start_host().path}/file"
        write_with_parents(path, "content")
        command = ["/usr/bin/python3", "-S", "-c", SOURCE, path]
        expected_count = int(subprocess.check_output(command))
        prefix = [] if is_control else [binary, "run", "--"]
        actual_count = int(subprocess.check_output(prefix + command))
    if actual_count == expected_count:
        return []
    return [f"open() gives EMFILE after {actual_count} descriptors instead of {expected_count}"]


run_test(test_limit)
