#!/usr/bin/env python3
"""Workers claim job directories by rename from queued/ to running/. The winner enters its job,
works there, and moves it back. A loser calls stat below running/JOB.
The winner's getcwd gives its path, at the latest after the next repair, since nobody else moves the
job, and stat succeeds or gives ENOENT.

--variant getcwd or stat selects one check; add ",one_host" for a single host, or ",quiet" to omit
the unrelated renames. With --control, each worker has its own job and examines no other.
"""
import errno
import mmap
import os
import random
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def test_claims(cluster, is_control):
    variant = cluster.arguments.variant or "getcwd,stat"
    roots = cluster.start_hosts(1 if "one_host" in variant else 2)
    for name in ["queued", "running", *(f"queued/{index}/sub" for index in range(6))]:
        os.makedirs(f"{roots[0]}/{name}")
    message, counts = mmap.mmap(-1, 400), memoryview(mmap.mmap(-1, 8)).cast("Q")
    deadline = time.monotonic() + 5

    def is_running():
        return time.monotonic() < deadline and not message[0]

    def rename_repeatedly(index):
        paths = [f"{roots[index]}/{name}/file{index}" for name in ("queued", "running")]
        write_file(paths[0], b"")
        while is_running():
            os.rename(*paths)
            paths.reverse()

    def report_bug(text):
        message[:] = text.ljust(len(message)).encode()

    def check_working_directory():
        for _ in range(2000):
            if not get_errno_name(os.getcwd):
                return
            time.sleep(0.01)
        report_bug("getcwd gives ENOENT for over 20 s")

    def claim_repeatedly(index):
        generator, root = random.Random(), roots[index % len(roots)]
        while is_running():
            time.sleep(generator.random() * 0.0005)
            job = index if is_control else generator.randrange(3)
            source, target = f"{root}/queued/{job}", f"{root}/running/{job}"
            try:
                os.rename(source, target)
            except FileNotFoundError:
                try:
                    os.stat(f"{target}/sub")
                except OSError as error:
                    if error.errno != errno.ENOENT and "stat" in variant:
                        report_bug(f"stat of a path fails: {error.strerror}")
                continue
            counts[0] += 1
            os.chdir(f"{target}/sub")
            write_file("temporary", b"content")
            os.rename("temporary", "../output")
            if "getcwd" in variant:
                check_working_directory()
            os.chdir("/")
            os.rename(target, source)

    pids = [cluster.start_child(claim_repeatedly, index) for index in range(6)]
    if "quiet" not in variant:
        pids += [cluster.start_child(rename_repeatedly, index) for index in range(len(roots))]
    statuses = [cluster.wait_for_child(pid) for pid in pids]
    print(f"{counts[0]} claims, exit statuses {statuses}")
    return message[:].decode().strip("\0 ") or (any(statuses) and "a worker has failed")


run_test(test_claims)
