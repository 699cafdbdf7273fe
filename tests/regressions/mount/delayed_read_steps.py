"""Delays the READ of a page fault inside the kernel, which keeps the page locked meanwhile."""
import ctypes
import functools
import mmap
import os

from harness.files import read_file, write_file
from harness.system_calls import get_errno_name
from harness.verdict import SetupError
from harness.waiting import wait_or_fail
from handover_steps import wait_for_exit


def start_blocked_call(cluster, frame, function, *arguments):
    """Returns the PID of the call, once its kernel stack has `frame` or it has ended."""
    pid = cluster.start_child(function, *arguments)
    wait_or_fail(
        lambda: frame in read_file(f"/proc/{pid}/stack")
        or os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT),
        30,
        f"a wait in {frame}",
    )
    return pid


class DelayedStore:
    """Stores "H" at offset 0 of `path` and calls msync, once finish_store() permits its READ.
    Calls `prepare_fault` between the mmap and the fault.
    """

    def __init__(self, cluster, path, prepare_fault=lambda: None):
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
        prepare_fault()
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


def look_up_path(path):
    os.open(path, os.O_PATH)


def find_zeroed_records(cluster, should_look_up_file, should_change_mode=False):
    """Makes a lookup between two appends of another host, during the first fault on the file."""
    first, second = cluster.start_hosts(2)
    for index in range(10):
        write_file(f"{second}/{index}", b"header..")
        descriptor = os.open(f"{first}/{index}", os.O_WRONLY)
        appender = os.open(f"{second}/{index}", os.O_WRONLY | os.O_APPEND)
        store = DelayedStore(cluster, f"{first}/{index}")
        os.write(appender, b"record-1")
        if should_change_mode:
            os.fchmod(appender, 0o600)
        path = f"{first}/{index}" if should_look_up_file else first
        pid = cluster.start_child(look_up_path, path)
        status = wait_for_exit(cluster, pid, 0.1)
        os.write(appender, b"record-2")
        os.pwrite(descriptor, b"x", 8192)
        store.finish_store()
        if status is None:
            cluster.wait_for_child(pid)
        if (content := read_file(f"{second}/{index}")[:24]) != b"Header..record-1record-2":
            return f"in round {index}, the file has {content}"


def start_waiting_call(cluster, function, *arguments):
    """Returns the PID of the call, or None if it has ended within 0.2 s."""
    pid = cluster.start_child(lambda: int(get_errno_name(function, *arguments) is not None))
    return pid if wait_for_exit(cluster, pid, 0.2) is None else None


def find_zeroed_record_after_shrink(cluster, call_starters):
    """During the first fault on a file that this host has just extended, another host shortens it.
    The round's element of `call_starters` takes the path and that host's descriptor, starts a call,
    and returns its PID, or None after its end. The other host appends, and this one writes.
    """
    first, second = cluster.start_hosts(2)
    for index, start_call in enumerate(call_starters):
        write_file(f"{second}/{index}", b"header..obsolete")
        descriptor = os.open(f"{first}/{index}", os.O_WRONLY)
        appender = os.open(f"{second}/{index}", os.O_WRONLY | os.O_APPEND)
        extend_file = functools.partial(os.pwrite, descriptor, b".", 16)
        store = DelayedStore(cluster, f"{first}/{index}", extend_file)
        os.ftruncate(appender, 8)
        pids = [start_call(f"{first}/{index}", appender)]
        os.write(appender, b"record-1")
        # The write waits for a refresh, and so for the READ.
        pids.append(start_waiting_call(cluster, os.pwrite, descriptor, b"x", 8192))
        store.finish_store()
        for pid in filter(None, pids):
            cluster.wait_for_child(pid)
        if (content := read_file(f"{second}/{index}")[:16]) != b"Header..record-1":
            return f"in round {index}, the file has {content}"
