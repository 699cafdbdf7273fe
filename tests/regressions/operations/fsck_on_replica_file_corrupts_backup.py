#!/usr/bin/env python3
"""`fsck` is safe on a pool in use. Run on the file of a replica whose server is briefly paused, it
must refuse, or leave the two copies equal. So a pool that is consistent and redundant must still be
consistent after the primary's server is killed. The control pauses the server in the same way, and
runs `fsck` on a copy of the file. With --status, the command is `status`, which must not change a
replica's file either.
"""
import json
import multiprocessing
import os
import shutil
import signal
import sys
import time

from harness.files import read_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until

WRITER_COUNT = 2
ROUND_COUNT = 4
SEARCH_TIME = 70


def reserve_and_free_blocks(path, stop_flag):
    with open(path, "wb") as file:
        while not stop_flag.value:
            os.posix_fallocate(file.fileno(), 0, 8 << 20)
            file.truncate(0)


def is_stopped(pid):
    return all(
        b") T " in read_file(f"/proc/{pid}/task/{task}/stat")
        for task in os.listdir(f"/proc/{pid}/task")
    )


def read_metadata(pool):
    """The words that transactions change are in the last 4 MiB of a pool of this size."""
    with open(pool, "rb") as file:
        file.seek(-(4 << 20), os.SEEK_END)
        return file.read()


def run_scenario(fixture, cluster, deadline):
    url = json.loads(read_file(cluster + "/cluster.json"))["url"]
    roles = [replica["role"] for replica in fixture.get_status(url)["members"][0]["replicas"]]
    suffix = ["", ".1"][roles.index("primary")]
    primary_file, primary_pid = f"{cluster}/pool{suffix}", int(
        read_file(f"{cluster}/server{suffix}.pid")
    )
    stop_flag = multiprocessing.RawValue("b", 0)
    writers = [
        multiprocessing.Process(
            target=reserve_and_free_blocks,
            daemon=True,
            args=(f"{cluster}/host{index}/file{index}", stop_flag),
        )
        for index in range(WRITER_COUNT)
    ]
    for writer in writers:
        writer.start()
    # Repeats until the command has written to the file, which needs a pause inside a commit.
    pause_count = 0
    while not stop_flag.value:
        time.sleep(0.003)
        pause_count += 1
        os.kill(primary_pid, signal.SIGSTOP)
        try:
            wait_until(lambda: is_stopped(primary_pid), interval=0.0005)
            path = (
                shutil.copy(primary_file, fixture.get_path("copy"))
                if fixture.is_control
                else primary_file
            )
            metadata = read_metadata(path)
            fixture.run_command("status" if "--status" in sys.argv else "fsck", path, check=False)
            stop_flag.value = read_metadata(path) != metadata or time.monotonic() > deadline
        finally:
            os.kill(primary_pid, signal.SIGCONT)
    for writer in writers:
        writer.join(20)
    print(f"{pause_count} pauses")
    for index in range(WRITER_COUNT):
        for step in range(20):
            os.mkdir(f"{cluster}/host{index}/directory{index}-{step}")
    if fixture.run_command("fsck", url, check=False).returncode == 1:
        return "the pool is damaged before the failover"
    if not fixture.get_status(url)["members"][0]["is_redundant"]:
        raise RuntimeError("the member is not redundant")
    os.kill(int(read_file(f"{cluster}/server{suffix}.pid")), signal.SIGKILL)
    result = fixture.run_command("fsck", url, check=False)
    if result.returncode != 1:
        return None
    errors = [line for line in result.stdout.splitlines() if line.startswith("error")] or [
        result.stderr
    ]
    return f"the pool was consistent and redundant, but after a failover fsck reports {errors[0]!r}"


def check_behaviour(fixture):
    cluster, deadline = fixture.get_path("cluster"), time.monotonic() + SEARCH_TIME
    # Later writes to the same words can make the copies equal again, so there are several rounds.
    for _ in range(ROUND_COUNT):
        fixture.run_command(
            "cluster",
            "up",
            cluster,
            "--replicas",
            "2",
            "--hosts",
            str(WRITER_COUNT),
            "--size",
            "48M",
            "--force",
            "--fuse-transport",
            "dev",
            "--server-option=--failover-timeout=5s",
        )
        try:
            failure = run_scenario(fixture, cluster, deadline)
        finally:
            fixture.run_command("cluster", "down", cluster, check=False)
        if failure or time.monotonic() > deadline:
            return failure


run_test(check_behaviour)
