#!/usr/bin/env python3
"""The log of a running single server is removed, truncated or replaced.

Expected: the server confirms no later change, and its file has every earlier one. With --control,
the log stays, and the server is killed.
"""
import os
import shutil
import signal

from durable_steps import run_test


def replace_file(path):
    os.rename(shutil.copyfile(path, path + ".new"), path)


def test(pool, is_control):
    log_changes = (os.unlink, lambda path: os.truncate(path, 0), replace_file)
    for index, change_log in enumerate(log_changes):
        mount_point = pool.mount_pool(pool.url, "--reconnect-timeout", "2s")
        pool.add_files(mount_point, f"before{index}-", 10)
        if is_control:
            pool.stop_servers(signal.SIGKILL)
        else:
            change_log(pool.get_log_path(0))
            try:
                os.mkdir(f"{mount_point}/after{index}")
                return "the server confirms a change without its log"
            except OSError:
                assert pool.servers[0].wait(60) > 0
        pool.start_pool()
        if bug := pool.describe_lost_files():
            return bug


run_test(test, "single")
