#!/usr/bin/env python3
"""A PUT of up to 2 MiB resolves its path and publishes its file at one instant.

Clients PUT to cache/live/NAME. Their host is paused, unless --no-pause is given.
Another host renames `live` to `old`, and lists `old`. A PUT
that precedes the rename is in that listing, and a later one creates `live` again. Expected: `old`
gains no name after the listing. With --control, no PUT is in flight during the rename.
"""
import os
import random
import shutil
import signal
import sys
import threading
import time

from harness.files import MIB
from harness.listener_cluster import ListenerCluster, run_test

BODY = b"x" * (2 * MIB)


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host, other_host = cluster.start_host(), cluster.start_host()
        tree = cluster.create_tree(f"{other_host.path}/cache")
        deadline = time.monotonic() + (10 if is_control else 40)
        race_count = 0
        while time.monotonic() < deadline:
            race_count += 1
            os.makedirs(f"{tree}/live", exist_ok=True)
            clients = [
                threading.Thread(
                    target=host.send_request,
                    args=("PUT", f"/cache/live/{race_count}-{index}", BODY),
                )
                for index in range(8)
            ]
            for client in clients:
                client.start()
            for client in clients if is_control else clients[: random.randrange(1, 4)]:
                client.join()
            if "--no-pause" not in sys.argv:
                host.process.send_signal(signal.SIGSTOP)
                time.sleep(0.005)
            os.rename(f"{tree}/live", f"{tree}/old")
            names = set(os.listdir(f"{tree}/old"))
            host.process.send_signal(signal.SIGCONT)
            for client in clients:
                client.join()
            if set(os.listdir(f"{tree}/old")) != names:
                return [
                    f"in race {race_count}, a PUT to live/ stored its file in old/ after old/ "
                    "was listed without it"
                ]
            shutil.rmtree(f"{tree}/old")
            shutil.rmtree(f"{tree}/live", ignore_errors=True)
        print(f"{race_count} races")
        return []


run_test(test)
