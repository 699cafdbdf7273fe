#!/usr/bin/env python3
"""Usage: msync_succeeds_without_saving.py POOLFS_BINARY [--control]

msync fails during a server outage, and is repeated after it. Expected: once msync returns 0, the
mapping and the file have the same content.
With --control, there is no outage.
Exit status: 0 if correct, 1 if the defect shows, 2 after a setup error.
"""
import contextlib
import ctypes
import errno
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


def sync_page(address):
    return (
        0 if libc.msync(address, PAGE_SIZE, MS_SYNC) == 0 else errno.errorcode[ctypes.get_errno()]
    )


def run_scenario(directory):
    descriptor = os.open(f"{directory}/host0/file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"a" * PAGE_SIZE)
    address = map_page(descriptor)
    ctypes.memset(address, ord("x"), 8)
    with contextlib.nullcontext() if "--control" in sys.argv else pause_server(directory):
        print("msync during the outage:", sync_page(address))
    results = [sync_page(address) for _ in range(3)]
    time.sleep(4)  # Longer than the daemon's interval for updates of the page cache.
    os.fstat(descriptor)
    mapped_content = ctypes.string_at(address, 8)
    file_content = read_prefix(f"{directory}/host1/file")
    print(
        f"msync after the outage: {results}; mapping {mapped_content}; host1 reads {file_content}"
    )
    libc.munmap(address, PAGE_SIZE)
    print(
        "close:",
        libc.close(descriptor),
        "; host1 then reads",
        read_prefix(f"{directory}/host1/file"),
    )
    return results[-1] != 0 or mapped_content == file_content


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
