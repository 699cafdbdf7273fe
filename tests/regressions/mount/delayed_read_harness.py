"""Delays the READ of a page fault inside the kernel, which keeps the page locked meanwhile."""
import ctypes
import mmap
import os

from posix_harness import SetupError, get_errno_name, read_file, wait_until, write_file


def start_blocked_call(cluster, frame, function, *arguments):
    """Returns the PID of the call, once its kernel stack has `frame` or it has ended."""
    pid = cluster.start_child(function, *arguments)
    wait_until(
        lambda: frame in read_file(f"/proc/{pid}/stack")
        or os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT),
        30,
        f"a wait in {frame}",
    )
    return pid


class DelayedStore:
    """Stores "H" at offset 0 of `path` and calls msync, once finish_store() permits its READ."""

    def __init__(self, cluster, path):
        control_directory = f"{cluster.directory}/control"
        os.makedirs(control_directory, exist_ok=True)
        libc = ctypes.CDLL(None)
        if libc.mount(b"none", control_directory.encode(), b"fusectl", 0, None) != 0:
            raise SetupError("cannot mount the FUSE control file system")
        limit_path = f"{control_directory}/{os.minor(os.stat(path).st_dev)}/max_background"
        self.cluster, self.limit = cluster, read_file(limit_path)
        self.limit_descriptor = os.open(limit_path, os.O_WRONLY)
        write_file(limit_path, b"0")
        libc.umount2(control_directory.encode(), 2)  # MNT_DETACH
        self.mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
        self.pid = start_blocked_call(cluster, b"fuse_", self.store_byte)

    def store_byte(self):
        self.mapping[0] = ord("H")
        return int(get_errno_name(self.mapping.flush) is not None)

    def finish_store(self):
        """Returns whether msync has succeeded."""
        os.write(self.limit_descriptor, self.limit)
        if (status := self.cluster.wait_for_child(self.pid)) not in (0, 1):
            raise SetupError(f"the storing process ended with status {status}")
        return status == 0
