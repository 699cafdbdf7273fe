#!/usr/bin/env python3
"""The daemons are not root. Host B locks each directory with flock(), moves it once from `queued`
to `running`, and unlocks it after 3 s. Host A lists it under both paths while it renames an
unrelated file. Each listing must succeed or give ENOENT, and one of the two paths must exist (P2).
With --control, host B does not open the directories. With --root, the daemons are root. With
--mapped, the hosts map the pool.
"""
import collections
import fcntl
import mmap
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.access_cluster import AccessCluster
from harness.files import write_file
from harness.listener_cluster import run_test
from harness.system_calls import get_outcome
from harness.users import run_as_user, run_in_child

DAEMON_ID, DURATION = 0 if "--root" in sys.argv else 65534, 30
# The index of the latest directory, and a flag that ends the processes.
shared_state = memoryview(mmap.mmap(-1, 16)).cast("q")
LOCK_SECONDS = 3
held_locks = collections.deque()  # Pairs of an unlock time and a descriptor.


def rename_file(root):
    os.rename(f"{root}/temporary/file", f"{root}/output/file")
    os.rename(f"{root}/output/file", f"{root}/temporary/file")


def move_directory(root):
    index = shared_state[0] + 1
    os.mkdir(f"{root}/queued/{index}")
    if "--control" not in sys.argv:
        descriptor = os.open(f"{root}/queued/{index}", os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        held_locks.append((time.monotonic() + LOCK_SECONDS, descriptor))
        while held_locks[0][0] < time.monotonic():
            os.close(held_locks.popleft()[1])
    shared_state[0] = index
    time.sleep(0.01)
    os.rename(f"{root}/queued/{index}", f"{root}/running/{index}")
    time.sleep(0.01)


def list_either_path(root):
    index = shared_state[0]
    try:
        os.listdir(f"{root}/queued/{index}")
    except FileNotFoundError:
        os.listdir(f"{root}/running/{index}")


def list_new_path(root):
    try:
        os.listdir(f"{root}/running/{shared_state[0]}")
    except FileNotFoundError:
        pass


def repeat_until_error(function, root):
    deadline = time.monotonic() + DURATION
    while time.monotonic() < deadline and not shared_state[1]:
        start_time = time.monotonic()
        if error := get_outcome(lambda: function(root)):
            shared_state[1] = 1
            duration = time.monotonic() - start_time
            return f"{function.__name__} gives {error} in {duration:.1f} s, move {shared_state[0]}"


def run_workload(first, second):
    for name in ("queued", "running", "running/0", "temporary", "output"):
        os.mkdir(f"{first}/{name}")
    write_file(f"{first}/temporary/file", b"content")
    tasks = [(move_directory, second), (list_either_path, first)] + 3 * [(list_new_path, first)]
    tasks.append((rename_file, first))
    with ThreadPoolExecutor(len(tasks)) as executor:
        errors = executor.map(
            lambda task: run_in_child(lambda: repeat_until_error(*task), DURATION + 10), tasks
        )
        return [error for error in errors if error]


def test_listings(binary, is_control):
    with AccessCluster(binary, is_remote="--mapped" not in sys.argv) as cluster:
        os.chmod(cluster.start_host(has_listener=False).path, 0o777)
        if DAEMON_ID != 0:
            cluster.use_daemon_user(DAEMON_ID)
        first, second = (cluster.start_host(has_listener=False).path for _ in range(2))
        result = run_as_user(DAEMON_ID, lambda: run_workload(first, second), timeout=100)
        return result if isinstance(result, list) else [f"the workload gives {result}"]


run_test(test_listings)
