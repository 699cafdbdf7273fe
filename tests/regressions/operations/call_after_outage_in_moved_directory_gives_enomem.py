#!/usr/bin/env python3
"""A program has `job` open, and one stat() of `job/input` fails in an outage. After the outage has
ended, another host renames `job`. The program's next call, relative to its descriptor, must
succeed. With --control, the program makes no call in the outage."""
import concurrent.futures
import errno
import os
import signal

from harness.files import write_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until


def get_errno_name(function, *arguments, **options):
    """Returns None if the call succeeds."""
    try:
        function(*arguments, **options)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


def check_behaviour(fixture):
    url, server = fixture.serve_pool(fixture.create_pool("pool"))
    first = fixture.mount_pool(url, "--reconnect-timeout", "1s")
    second = fixture.mount_pool(url, "--reconnect-timeout", "never")
    os.mkdir(f"{first}/job")
    write_file(f"{first}/job/input", b"content")
    descriptor = os.open(f"{first}/job", os.O_PATH)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:

        def can_reach_pool():
            """Uses another thread than the program's."""
            return executor.submit(get_errno_name, os.statvfs, first).result() is None

        server.send_signal(signal.SIGSTOP)
        os.waitpid(server.pid, os.WUNTRACED)
        if not wait_until(lambda: not can_reach_pool(), 10):
            raise RuntimeError("statvfs() does not fail in the outage")
        if not fixture.is_control and not get_errno_name(os.stat, f"{first}/job/input"):
            raise RuntimeError("stat() does not fail in the outage")
        server.send_signal(signal.SIGCONT)
        if not wait_until(can_reach_pool, 15):
            raise RuntimeError("the mount has not reconnected within 15 s")
        executor.submit(os.rename, f"{second}/job", f"{second}/running").result()
    if error_name := get_errno_name(os.open, "input", os.O_RDONLY, dir_fd=descriptor):
        return f"openat() of an existing file gives {error_name} after the end of the outage"


run_test(check_behaviour)
