#!/usr/bin/env python3
"""A daemon of an ordinary user with --allow-other keeps its promises for other users' private
files.

Another user works on two hosts in a directory of mode 0700, with files of mode 0600. An exclusive
flock on the directory excludes the other host, the hosts can lock, map, unmap and unlock a file in
turn, stat saves mapped stores, and getcwd follows a move by the other host. Then the pool's root
gets that user's group and mode 0770. After the other host's append, flock succeeds, and 4 s later
copy_file_range copies the whole file.

With --control everyone may read and search. A daemon that asks for a capability gets it.
"""
import ctypes
import fcntl
import os
import time

from harness.access_cluster import AccessCluster
from harness.files import make_directory, read_file
from harness.listener_cluster import run_test
from harness.system_calls import libc
from harness.users import run_as_user
from harness.verdict import SetupError

DAEMON_ID, JOB_ID, FILE_SIZE = 65534, 2001, 4096
libc.mmap.restype = ctypes.c_void_p


def map_file(descriptor):
    return libc.mmap(None, ctypes.c_size_t(FILE_SIZE), 3, 1, descriptor, ctypes.c_long(0))


def create_file(path, mode):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, mode)
    os.ftruncate(descriptor, FILE_SIZE)
    return descriptor


def lock_directory_twice(first, second, _):
    fcntl.flock(os.open(first, os.O_RDONLY), fcntl.LOCK_EX)
    fcntl.flock(os.open(second, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    return "two holders"


def increment_in_turn(first, second, mode):
    descriptors = [create_file(f"{first}/counter", mode), os.open(f"{second}/counter", os.O_RDWR)]
    for descriptor in descriptors * 3:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        address = map_file(descriptor)
        ctypes.c_uint8.from_address(address).value += 1
        libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(FILE_SIZE))
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    return os.pread(descriptors[0], 1, 0)[0]


def read_after_stat(first, second, mode):
    ctypes.memmove(map_file(create_file(f"{first}/mapped", mode)), b"store", 5)
    os.stat(f"{first}/mapped")
    return read_file(f"{second}/mapped")[:5]


def get_cwd_after_move(first, second, _):
    os.makedirs(f"{first}/old/child")
    os.mkdir(f"{first}/new")
    os.chdir(f"{first}/old/child")
    os.rename(f"{second}/old/child", f"{second}/new/child")
    time.sleep(3)
    os.close(os.open(".", os.O_RDONLY))
    return os.getcwd().removeprefix(first)


def open_grown_file(first, second, name, mode):
    descriptor = create_file(f"{first}/{name}", mode)
    with open(f"{second}/{name}", "ab") as output:
        output.write(b"x" * FILE_SIZE)
    return descriptor


def lock_grown_file(first, second, mode):
    fcntl.flock(open_grown_file(first, second, "locked", mode), fcntl.LOCK_EX)
    return "locked"


def copy_grown_file(first, second, mode):
    descriptor = open_grown_file(first, second, "source", mode)
    time.sleep(4)
    return os.copy_file_range(
        descriptor, os.open(f"{first}/copy", os.O_WRONLY | os.O_CREAT), 1 << 20, 0, 0
    )


def test(binary, is_control):
    directory_mode, file_mode = (0o755, 0o644) if is_control else (0o700, 0o600)
    with AccessCluster(binary) as cluster:
        cluster.use_daemon_user(DAEMON_ID)
        try:
            hosts = [cluster.start_host("--allow-other", has_listener=False) for _ in range(2)]
        except SetupError as error:
            if "CAP_DAC_READ_SEARCH" not in str(error):
                raise
            options = {"has_listener": False, "capability": "dac_read_search"}
            hosts = [cluster.start_host("--allow-other", **options) for _ in range(2)]
        paths = [f"{host.path}/private" for host in hosts]
        make_directory(paths[0], directory_mode, (JOB_ID, JOB_ID))
        violations = []
        os.chown(hosts[0].path, 0, JOB_ID)
        for case, root_mode, expected in (
            (lock_directory_twice, 0o775, "EAGAIN"),
            (increment_in_turn, 0o775, 6),
            (read_after_stat, 0o775, b"store"),
            (get_cwd_after_move, 0o775, "/new/child"),
            (lock_grown_file, 0o770, "locked"),
            (copy_grown_file, 0o770, 2 * FILE_SIZE),
        ):
            os.chmod(hosts[0].path, 0o775 if is_control else root_mode)
            actual = run_as_user(JOB_ID, lambda: case(*paths, file_mode), timeout=20)
            if actual != expected:
                violations.append(f"{case.__name__} gives {actual!r}, not {expected!r}")
        return violations


run_test(test)
