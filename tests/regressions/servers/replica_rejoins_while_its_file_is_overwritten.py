#!/usr/bin/env python3
"""P6: a replica whose file is overwritten with an older copy must not serve that copy's bytes.

While a ring of three machines runs, an older copy of the first machine's file is restored in place,
from front to back at 16 MiB/s, as `dd conv=notrunc` or `rsync --inplace` does from a slow source.
The other replica is intact throughout. A host meanwhile reads 200 saved files and creates others.
Expected: no read misses a saved file or returns other bytes, and afterwards a new mount reads all
files and `fsck` passes. With --control, the server is stopped during the restore.
"""
import collections
import secrets
import threading
import time

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test

MACHINES = ["a", "b", "c"]
POOL_SIZE = "512M"
BLOCK_SIZE = 256 << 10


def restore_file(path, content):
    with open(path, "r+b", buffering=0) as file:
        for offset in range(0, len(content), BLOCK_SIZE):
            file.write(content[offset:offset + BLOCK_SIZE])
            time.sleep(1 / 64)


def count_failed_reads(path, contents):
    results = [(try_read_file(f"{path}/{name}"), content) for name, content in contents.items()]
    return collections.Counter(
        result.strerror if isinstance(result, OSError) else repr(result[:12])
        for result, content in results
        if result != content
    )


def test(network, is_control):
    url = network.start_ring(MACHINES, size=POOL_SIZE)
    path = network.mount_pool("host", url)
    for index in range(100):
        write_file(f"{path}/file{index}", b"version 1")
    network.stop_server("a")
    old_copy = try_read_file(network.get_pool_path("a"))
    network.start_ring_server("a", MACHINES, size=POOL_SIZE)
    assert network.wait_for_redundancy(url)
    contents = {f"file{index}": b"version 2" for index in range(200)}
    for name, content in contents.items():
        write_file(f"{path}/{name}", content)

    if is_control:
        network.stop_server("a")
    restorer = threading.Thread(
        target=restore_file, args=(network.get_pool_path("a"), old_copy), daemon=True
    )
    restorer.start()
    failures_during = collections.Counter()
    while restorer.is_alive():
        failures_during += count_failed_reads(path, contents)
        name = f"later{secrets.token_hex(4)}"
        try:
            write_file(f"{path}/{name}", b"later")
            contents[name] = b"later"
        except OSError:
            pass
        time.sleep(0.2)
    print(network.read_log("a", 9))
    if network.servers["a"].poll() is None:
        time.sleep(1)
        network.stop_server("a")
    network.start_ring_server("a", MACHINES, size=POOL_SIZE)
    assert network.wait_for_redundancy(url)
    network.unmount_pool("host")
    if path := network.try_mount("new", url):
        failures_after = count_failed_reads(path, contents)
        network.unmount_pool("new")
    else:
        failures_after = {"the mount fails: " + network.read_log("new", 1).strip(): 1}
    fsck = network.run_command("operator", "fsck", url)
    print("\n".join(fsck.stdout.splitlines()[-4:]))
    wrong_answers = {
        cause: count for cause, count in failures_during.items() if cause != "Input/output error"
    }
    if wrong_answers or failures_after or fsck.returncode != 0:
        return (
            f"failed reads of saved files during the restore: {dict(failures_during)}; on a new"
            f" mount afterwards, of {len(contents)}: {dict(failures_after)}; fsck exits with"
            f" {fsck.returncode}"
        )


run_test(test)
