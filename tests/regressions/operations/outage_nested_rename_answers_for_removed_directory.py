#!/usr/bin/env python3
"""Another host removes `parent/child` and `parent` before an outage. A rename between the two must
fail with EIO, ENOMEM or ENOENT. With --control, the server keeps running."""
import errno
import os
import time

from harness.operator_cluster import run_test

CASES = [("parent{}/child", "parent{}"), ("parent{}", "parent{}/child"), ("kept{}", "other{}")]


def check_behaviour(fixture):
    url, server = fixture.serve_pool(fixture.create_pool("pool"))
    first, second = fixture.mount_pool(url, "--reconnect-timeout", "2s"), fixture.mount_pool(url)
    for index in range(len(CASES)):
        os.makedirs(f"{first}/parent{index}/child")
        os.mkdir(f"{first}/kept{index}")
        os.rmdir(f"{second}/parent{index}/child")
        os.rmdir(f"{second}/parent{index}")
    time.sleep(4)
    if not fixture.is_control:
        server.kill()
    wrong_results = {}
    for index, case in enumerate(CASES):
        try:
            os.rename(*(f"{first}/{name.format(index)}" for name in case))
            result = "success"
        except OSError as error:
            result = errno.errorcode[error.errno]
        print(case, result)
        if index < 2 and result not in ("EIO", "ENOMEM", "ENOENT"):
            wrong_results[case] = result
    if wrong_results:
        return f"rename of directories that were removed 4 s before the outage: {wrong_results}"


run_test(check_behaviour)
