#!/usr/bin/env python3
"""One host keeps replacing the directory `output` by a file and back, while two others open that
name. open() may give ENOENT, but not ENOLCK (P2). With --control, the name is never a file."""
import errno
import multiprocessing
import os

from harness.files import write_file
from harness.operator_cluster import run_test

DURATION = 10


def repeat_open(path, has_failed):
    while True:
        try:
            os.close(os.open(path, os.O_RDONLY))
        except OSError as error:
            if error.errno == errno.ENOLCK:
                has_failed.set()


def repeat_replacement(path, file_path):
    while True:
        os.mkdir(path)
        descriptor = os.open(path, os.O_RDONLY)
        os.rmdir(path)
        write_file(file_path, b"")
        os.close(descriptor)
        os.unlink(file_path)


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    paths = [f"{fixture.mount_pool(pool)}/output" for _ in range(3)]
    context = multiprocessing.get_context("fork")
    has_failed = context.Event()
    file_path = paths[0] + (".other" if fixture.is_control else "")
    processes = [context.Process(target=repeat_replacement, args=(paths[0], file_path))]
    for path in paths[1:]:
        processes.append(context.Process(target=repeat_open, args=(path, has_failed)))
    for process in processes:
        process.start()
    try:
        if has_failed.wait(DURATION):
            return "open() of a name that changed from a directory to a file gave ENOLCK"
        if not all(process.is_alive() for process in processes):
            raise RuntimeError("a process has exited before the end of the test")
    finally:
        for process in processes:
            process.kill()
            process.join()


run_test(check_behaviour)
