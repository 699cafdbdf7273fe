#!/usr/bin/env python3
"""The log of a killed server has a second hard link, as after `cp -al`.

Expected: the remedy in the start's error keeps the confirmed files. With --control, it has no link.
"""
import os
import shutil
import signal

from durable_steps import run_test


def test(pool, is_control):
    pool.add_files(pool.mount_pool(pool.url), "file", 10)
    pool.stop_servers(signal.SIGKILL)
    if not is_control:
        path = pool.get_log_path(0)
        os.link(path, path + ".link")
        message = pool.run_command(*pool.list_server_arguments(0)).stderr
        if "replace it by a copy" not in message or "remove it" in message:
            return f"the error is: {message.strip()}"
        os.rename(shutil.copyfile(path, path + ".new"), path)
    pool.start_pool()
    return pool.describe_lost_files()


run_test(test, "single")
