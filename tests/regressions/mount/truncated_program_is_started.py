#!/usr/bin/env python3
"""One host overwrites a program as cp does (O_TRUNC, write, close) while another starts it. Each
start must run the whole program or fail with ETXTBSY, and an open that fails must not truncate.
With --control, both run on one host.
"""
import collections
import errno
import os
import random
import time

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError


def overwrite_repeatedly(path, content, deadline):
    while time.monotonic() < deadline:
        try:
            write_file(path, content)
        except OSError as error:
            if error.errno != errno.ETXTBSY:
                raise
            if read_file(path) != content:
                return 1
        time.sleep(random.random() * 0.01)


def test_overwrite(cluster, is_control):
    first, second = cluster.start_hosts(2)
    content = read_file("/bin/false")
    write_file(f"{first}/program", content)
    os.chmod(f"{first}/program", 0o755)
    deadline = time.monotonic() + 15
    pid = cluster.start_child(overwrite_repeatedly, f"{first}/program", content, deadline)
    path, results = f"{first if is_control else second}/program", collections.Counter()
    while time.monotonic() < deadline:
        try:
            status = os.waitpid(os.posix_spawn(path, ["false"], {}), 0)[1]
            results[f"exit {os.waitstatus_to_exitcode(status)}"] += 1
        except OSError as error:
            results[errno.errorcode[error.errno]] += 1
        time.sleep(random.random() * 0.01)
    status = cluster.wait_for_child(pid)
    print(dict(results))
    if status == 1:
        return "open(O_TRUNC) failed with ETXTBSY, but truncated the program"
    if status != 0:
        raise SetupError(f"the writer exited with status {status}")
    if set(results) - {"exit 1", "ETXTBSY"}:
        return f"execve read a program that was being overwritten: {dict(results)}"


run_test(test_overwrite, "tcp")
