#!/usr/bin/env python3
"""A read makes the kernel request the attributes of a sealed file once more. The daemon must answer
that GETATTR while its server is paused. With --control, the server keeps running.
"""
import os
import signal

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.verdict import SetupError
from harness.waiting import wait_or_fail


def test_status(cluster, is_control):
    base = f"{cluster.directory}/base"
    os.makedirs(f"{base}/usr")
    write_file(f"{base}/usr/header", b"content")
    (host,) = cluster.start_hosts(1, ["--base", base, "--seal", "usr"])
    descriptor = os.open(f"{host}/usr/header", os.O_RDONLY)
    os.read(descriptor, 1)
    if not is_control:
        cluster.server.send_signal(signal.SIGSTOP)
        os.waitpid(cluster.server.pid, os.WUNTRACED)
    try:
        pid = cluster.start_child(lambda: int(os.fstat(descriptor).st_size != len(b"content")))
        # The child stays a zombie until wait_for_child(), and its exit needs no server.
        wait_or_fail(lambda: b") Z " in read_file(f"/proc/{pid}/stat"), 20, "the end of fstat()")
    except SetupError:
        return "fstat() of a sealed file waited for the paused server"
    finally:
        cluster.server.send_signal(signal.SIGCONT)
    if cluster.wait_for_child(pid) != 0:
        return "fstat() of a sealed file failed or returned a wrong size"


run_test(test_status, backend="tcp")
