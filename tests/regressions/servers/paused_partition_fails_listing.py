#!/usr/bin/env python3
"""With --allow-other, a listing must wait for a partition that is paused for 3 s.

Each of two partitions is paused twice, since one of them is the host's home. --control pauses none.
"""
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from layout_steps import run_test

DIRECTORY_COUNT = 24


def test(layout, is_control):
    layout.start_members([])
    root = layout.mount_pool("--allow-other")
    paths = [f"{root}/directory{index}" for index in range(DIRECTORY_COUNT)]
    for path in paths:
        os.mkdir(path)
    stop_event = threading.Event()

    def list_until_stopped(path):
        try:
            while not stop_event.is_set():
                os.listdir(path)
        except OSError as error:
            return f"a listing failed with {error.strerror}"

    with ThreadPoolExecutor(DIRECTORY_COUNT) as executor:
        errors = executor.map(list_until_stopped, paths)
        for member in [] if is_control else [0, 1] * 2:
            time.sleep(0.5)
            layout.servers[member, 0].send_signal(signal.SIGSTOP)
            time.sleep(3)
            layout.servers[member, 0].send_signal(signal.SIGCONT)
        stop_event.set()
        return next(filter(None, errors), None)


run_test(test)
