#!/usr/bin/env python3
"""Stores through a mapping are saved when the file's path is given to stat, so another host reads
them once stat has returned. That also holds if the memory server is paused for 2.5 s during the
stat. With --control, the pause lasts 0.3 s.
"""
import mmap
import os
import signal
import threading
import time

from harness.load_cluster import run_test

FILE_SIZE, STEP, ROUND_COUNT = 48 << 20, 1 << 20, 3


def pause_server(server_id, seconds):
    time.sleep(0.02)
    os.kill(server_id, signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(server_id, signal.SIGCONT)


def test_stat(cluster, is_control):
    cluster.create_pool(is_remote=True)
    first, second = cluster.start_host(), cluster.start_host()
    stale_counts = []
    for index in range(ROUND_COUNT):
        with open(f"{first}/{index}", "w+b") as file:
            file.truncate(FILE_SIZE)
            reader = os.open(f"{second}/{index}", os.O_RDONLY)
            with mmap.mmap(file.fileno(), FILE_SIZE) as mapping:
                mapping[:] = b"x" * FILE_SIZE
                # A forked child would close its copy of the descriptor, which saves the stores.
                pause = threading.Thread(
                    target=pause_server, args=(cluster.server.pid, 0.3 if is_control else 2.5)
                )
                pause.start()
                try:
                    os.stat(f"{first}/{index}")
                    stale_counts.append(
                        sum(
                            os.pread(reader, 1, offset) != b"x"
                            for offset in range(FILE_SIZE - 1, 0, -STEP)
                        )
                    )
                except OSError as error:
                    print(f"stat is refused: {error}")
                pause.join()
            os.close(reader)
        os.unlink(f"{first}/{index}")
    if any(stale_counts):
        return (
            f"after a successful stat, another host read zeros in {stale_counts} of"
            f" {FILE_SIZE // STEP} MiB"
        )


run_test(test_stat)
