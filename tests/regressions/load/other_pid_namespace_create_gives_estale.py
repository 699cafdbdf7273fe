#!/usr/bin/env python3
"""Host B renames a FIFO or socket that host A has looked up. On A, a caller outside the daemon's
PID namespace then tries to create the new name. Expected: EEXIST, or EADDRINUSE for bind().
With --control, the daemons share the PID namespace of their callers.
"""
import errno
import os
import socket
import stat

from harness.files import write_file
from harness.load_cluster import run_test
from pid_namespace_steps import start_hosts


def bind_socket(path):
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(path)


def test(cluster, is_control):
    first, second = start_hosts(cluster, is_control)
    write_file(f"{second}/file", b"")
    calls = {
        "mkfifo": (stat.S_IFIFO, os.mkfifo, errno.EEXIST),
        "mkdir": (stat.S_IFIFO, os.mkdir, errno.EEXIST),
        "symlink": (stat.S_IFIFO, lambda path: os.symlink("target", path), errno.EEXIST),
        "link": (stat.S_IFIFO, lambda path: os.link(f"{first}/file", path), errno.EEXIST),
        "bind": (stat.S_IFSOCK, bind_socket, errno.EADDRINUSE),
        "open": (stat.S_IFIFO, lambda path: os.open(path, os.O_RDWR | os.O_CREAT), 0),
        "unlink": (stat.S_IFSOCK, os.unlink, 0),
    }
    failures = []
    for name, (file_type, call, expected_errno) in calls.items():
        os.mknod(f"{second}/{name}.old", file_type | 0o600)
        os.stat(f"{first}/{name}.old")
        os.rename(f"{second}/{name}.old", f"{second}/{name}")
        try:
            call(f"{first}/{name}")
            actual_errno = 0
        except OSError as error:
            actual_errno = error.errno
        if actual_errno != expected_errno:
            failures.append(f"{name} gave {errno.errorcode.get(actual_errno, 'success')}")
    return ", ".join(failures)


run_test(test)
