"""Sends a signal to a host while it writes into reserved blocks on a full pool."""
import contextlib
import json
import os
import signal
import threading
import time

from harness.processes import pause_daemon
from harness.verdict import SetupError
from harness.waiting import wait_until
from full_pool_steps import fill_data_heap

FILE_SIZE = 16 << 20
WRITE_SIZE = 1 << 20
THREAD_COUNT = 2


def write_range(path, start_offset, end_offset):
    with open(path, "r+b", buffering=0) as file:
        for offset in range(start_offset, end_offset, WRITE_SIZE):
            os.pwrite(file.fileno(), b"a" * WRITE_SIZE, offset)


def write_until_failure(path, start_offset):
    with contextlib.suppress(OSError):
        write_range(path, start_offset, start_offset + FILE_SIZE // THREAD_COUNT)


def wait_for_recovery(cluster):
    def has_one_host():
        status = json.loads(cluster.run_command("status", cluster.pool_path, "--json").stdout)
        return len(status["hosts"]) == 1

    if not wait_until(has_one_host, 60):
        raise SetupError("the killed host was not recovered")


def find_lost_reservation(cluster, signal_number, is_control):
    cluster.make_pool("--size", "128M", "--lease", "2s")
    survivor = cluster.start_mount("survivor", cluster.pool_path)
    victim = cluster.start_mount("victim", cluster.pool_path)
    with open(f"{survivor}/file", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, FILE_SIZE)
    fill_data_heap(f"{survivor}/filler")
    threads = [
        threading.Thread(target=write_until_failure, args=(f"{victim}/file", offset))
        for offset in range(0, FILE_SIZE, FILE_SIZE // THREAD_COUNT)
    ]
    for thread in threads:
        thread.start()
    daemon = cluster.processes[-1]
    while not is_control and any(thread.is_alive() for thread in threads):
        pause_daemon(daemon)
        if os.stat(f"{survivor}/file").st_blocks * 512 < FILE_SIZE:
            daemon.send_signal(signal_number)
            if signal_number == signal.SIGKILL:
                wait_for_recovery(cluster)
            break
        daemon.send_signal(signal.SIGCONT)
        time.sleep(0.0005)
    time.sleep(4)
    fill_data_heap(f"{survivor}/later_filler")
    try:
        with open(f"{survivor}/file", "r+b", buffering=0) as file:
            for offset in range(0, FILE_SIZE, 4096):
                if os.pread(file.fileno(), 1, offset) == b"\0":
                    os.pwrite(file.fileno(), b"b" * 4096, offset)
    except OSError as error:
        return f"the first write to the reserved block at offset {offset} fails: {error}"
    return None
