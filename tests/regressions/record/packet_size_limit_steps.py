"""Writes to each partition of a ring while machine "a" passes only small packets."""
import contextlib
import os
import threading
import time

MACHINES = ["a", "b", "c"]
STALL_VERDICT = "the writes to one partition have not resumed"


def write_versions(path, versions, stop_event):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    with contextlib.suppress(OSError):
        while not stop_event.wait(0.05):
            version = versions.get(path, 0) + 1
            os.pwrite(descriptor, version.to_bytes(8, "little") * 1024, 0)
            versions[path] = version


def read_small_file(path, stop_event):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"content")
    with contextlib.suppress(OSError):
        while not stop_event.wait(0.02):
            os.pread(descriptor, 7, 0)


def write_during_size_limit(network, url, nodes, recovery_timeout, has_small_reads=False):
    """Drops the packets above 1,200 bytes between "a" and `nodes`. Returns the last confirmed
    version of each path, or None if a writer is blocked `recovery_timeout` seconds later.
    With `has_small_reads`, each partition also has a reader of a small file."""
    mount_point = network.mount_pool("host", url, "--reconnect-timeout", "never")
    versions, stop_event = {}, threading.Event()
    for index in range(3):
        arguments = f"{mount_point}/{index:02x}", versions, stop_event
        threading.Thread(target=write_versions, args=arguments, daemon=True).start()
    for index in range(3, 6) if has_small_reads else []:
        arguments = f"{mount_point}/{index:02x}", stop_event
        threading.Thread(target=read_small_file, args=arguments, daemon=True).start()
    time.sleep(2)
    pairs = [pair for node in nodes for pair in (("a", node), (node, "a"))]
    network.set_blocked_pairs(pairs, "meta length > 1200 drop")
    time.sleep(recovery_timeout)
    earlier_versions = dict(versions)
    time.sleep(2)
    stop_event.set()
    if any(versions[path] == version for path, version in earlier_versions.items()):
        return None
    time.sleep(0.5)
    return versions
