#!/usr/bin/env python3
"""During an outage of the memory server a call fails with EIO, and never answers from outdated
state (P2). Here another host has removed a directory before the outage, so no call on its name may
claim that it exists. With --control, the removed name was a regular file.
"""
import errno
import os
import signal
import time

from harness.files import write_file
from harness.load_cluster import run_test

CALLS = {
    "open(O_CREAT|O_EXCL)": lambda path: os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL),
    "open(O_CREAT)": lambda path: os.open(path, os.O_WRONLY | os.O_CREAT),
    "open(O_PATH)": lambda path: os.close(os.open(path, os.O_PATH)),
    "symlink": lambda path: os.symlink("target", path),
    "unlink": os.unlink,
    "readlink": os.readlink,
    "truncate": lambda path: os.truncate(path, 0),
    "stat": os.stat,
}


def test_outage(cluster, is_control):
    cluster.create_pool(is_remote=True)
    first, second = cluster.start_host("--reconnect-timeout", "2s"), cluster.start_host()
    for index in range(len(CALLS)):
        write_file(f"{first}/{index}", b"") if is_control else os.mkdir(f"{first}/{index}")
        os.unlink(f"{second}/{index}") if is_control else os.rmdir(f"{second}/{index}")
    time.sleep(4)  # Longer than the documented lifetime of the kernel's state.
    cluster.server.send_signal(signal.SIGKILL)
    wrong_results = {}
    for index, (name, function) in enumerate(CALLS.items()):
        try:
            function(f"{first}/{index}")
            wrong_results[name] = "success"
        except OSError as error:
            if error.errno not in (errno.EIO, errno.ENOMEM, errno.ENOENT):
                wrong_results[name] = errno.errorcode[error.errno]
    if wrong_results:
        return f"calls on a name that was removed 4 s before the outage: {wrong_results}"


run_test(test_outage)
