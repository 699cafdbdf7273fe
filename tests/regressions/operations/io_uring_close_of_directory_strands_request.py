#!/usr/bin/env python3
"""Over io_uring, programs close and open directories that another host has locked, on CPUs whose
queues have had no request. The daemon's unbound threads run on the same CPU. Each open() must
succeed. The transport is /dev/fuse with --control, or if the kernel lacks io_uring."""
import errno
import fcntl
import multiprocessing
import os
import time

from harness.files import read_file
from harness.operator_cluster import run_test

PARAMETER_PATH = "/sys/module/fuse/parameters/enable_uring"
DURATION = 20
PROCESS_COUNT = 6


def move_loopback_threads(daemon, cpu):
    """Chooses the CPU as the scheduler may, for the threads that use the daemon's own mount."""
    for thread_id in os.listdir(f"/proc/{daemon.pid}/task"):
        try:
            if len(os.sched_getaffinity(int(thread_id))) > 1 or int(thread_id) in daemon.moved_ids:
                daemon.moved_ids.add(int(thread_id))
                os.sched_setaffinity(int(thread_id), {cpu})
        except ProcessLookupError:
            continue


def reopen_directory(path, index, cpus, daemon, barrier, error_number):
    os.sched_setaffinity(0, {cpus[0]})
    descriptor = os.open(path, os.O_RDONLY)
    for cpu in cpus[1:]:
        barrier.wait(20)
        if index == 0:
            move_loopback_threads(daemon, cpu)
        os.sched_setaffinity(0, {cpu if index % 2 else cpus[0]})
        barrier.wait(20)
        try:
            for _ in range(2):
                os.close(descriptor)
                descriptor = os.open(path, os.O_RDONLY)
        except OSError as error:
            error_number.value = error.errno
        barrier.wait(20)
        if error_number.value:
            return


def check_behaviour(fixture):
    has_uring = os.path.exists(PARAMETER_PATH) and read_file(PARAMETER_PATH).strip() == b"Y"
    transport = "uring" if has_uring and not fixture.is_control else "dev"
    pool = fixture.create_pool("pool")
    second = fixture.mount_pool(pool)
    for index in range(PROCESS_COUNT):
        os.mkdir(f"{second}/{index}")
        fcntl.flock(os.open(f"{second}/{index}", os.O_RDONLY), fcntl.LOCK_EX)
    context = multiprocessing.get_context("fork")
    error_number, cpus = context.RawValue("i"), sorted(os.sched_getaffinity(0))
    end_time, mount_count = time.monotonic() + DURATION, 0
    while time.monotonic() < end_time:
        first = fixture.mount_pool(pool, "--fuse-transport", transport)
        mount_count += 1
        daemon, barrier = fixture.daemons[first], context.Barrier(PROCESS_COUNT)
        daemon.moved_ids = set()
        processes = [
            context.Process(
                target=reopen_directory,
                args=(f"{first}/{index}", index, cpus, daemon, barrier, error_number),
            )
            for index in range(PROCESS_COUNT)
        ]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
        if error_number.value:
            error_name = errno.errorcode[error_number.value]
            return f"open() of a directory gives {error_name} on mount {mount_count}"
        if any(process.exitcode != 0 for process in processes):
            raise RuntimeError("a process has failed")
        fixture.unmount_pool(first)
    print(f"{mount_count} mounts over {transport}")


run_test(check_behaviour)
