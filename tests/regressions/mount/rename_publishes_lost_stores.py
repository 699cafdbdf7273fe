#!/usr/bin/env python3
"""Usage: rename_publishes_lost_stores.py POOLFS_BINARY [--control]

A writer calls mmap, close, stores, munmap and rename. munmap overlaps a server outage longer than
the default --reconnect-timeout. Expected: a call fails, or the published file has the stores.
With --control, there is no outage.
Exit status: 0 if correct, 1 if the defect shows, 2 after a setup error.
"""
import contextlib
import ctypes
import mmap
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

PAGE_SIZE = 4096
MS_SYNC = 4
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t] + [ctypes.c_int] * 3 + [ctypes.c_long]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def map_page(descriptor):
    """Calls mmap(2) directly, because Python's mmap module keeps a duplicate of `descriptor`."""
    address = libc.mmap(
        None, PAGE_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0
    )
    if address == ctypes.c_void_p(-1).value:
        raise OSError(ctypes.get_errno(), "mmap")
    return address


def wait_for_mount(path, timeout_seconds=30):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            return os.listdir(path)
        time.sleep(0.1)
    raise TimeoutError(f"{path} is unavailable after {timeout_seconds} s")


@contextlib.contextmanager
def pause_server(directory):
    """Stops the server of the cluster in `directory`; on exit, resumes it and waits for both
    mounts.
    """
    server_pid = int(open(f"{directory}/server.pid").read().split()[0])
    os.kill(server_pid, signal.SIGSTOP)
    try:
        time.sleep(0.2)
        yield
    finally:
        os.kill(server_pid, signal.SIGCONT)
    for host_index in range(2):
        wait_for_mount(f"{directory}/host{host_index}")


def read_prefix(path):
    with open(path, "rb") as file:
        return file.read(8)


def run_scenario(directory):
    descriptor = os.open(f"{directory}/host0/output.tmp", os.O_RDWR | os.O_CREAT | os.O_EXCL)
    os.ftruncate(descriptor, PAGE_SIZE)
    address = map_page(descriptor)
    os.close(descriptor)
    ctypes.memset(address, ord("x"), PAGE_SIZE)
    with contextlib.nullcontext() if "--control" in sys.argv else pause_server(directory):
        start_time = time.monotonic()
        result = libc.munmap(address, PAGE_SIZE)
        print(f"munmap returned {result} after {time.monotonic() - start_time:.1f} s")
        time.sleep(1)
    try:
        os.rename(f"{directory}/host0/output.tmp", f"{directory}/host0/output")
    except OSError as error:
        print(f"rename reported {error}")
        return True
    content = read_prefix(f"{directory}/host1/output")
    print(f"every call succeeded; host1 reads {content}, expected {b'x' * 8}")
    return content == b"x" * 8


def main():
    if sys.argv[1] == "--scenario":
        return 0 if run_scenario(sys.argv[2]) else 10
    binary = os.path.abspath(sys.argv[1])
    directory = tempfile.mkdtemp(prefix="audit-", dir="/dev/shm")
    try:
        subprocess.run(
            [binary, "cluster", "up", directory, "--hosts=2", "--transport=tcp", "--size=128M"],
            check=True,
            timeout=60,
            stdout=subprocess.DEVNULL,
        )
        exit_status = subprocess.run(
            [sys.executable, __file__, "--scenario", directory, *sys.argv[2:]], timeout=100
        ).returncode
        return {0: 0, 10: 1}.get(exit_status, 2)
    except subprocess.SubprocessError as error:
        print(error)
        return 2
    finally:
        subprocess.run(
            [binary, "cluster", "down", directory], timeout=60, stdout=subprocess.DEVNULL
        )
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
