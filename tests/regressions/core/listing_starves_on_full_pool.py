#!/usr/bin/env python3
"""Usage: listing_starves_on_full_pool.py POOLFS_BINARY [--control]

A remote host with a round trip of about 4 ms lists a directory while two mapped hosts rename its
entries: first with free records, then with 300 files fewer than a full record heap.
Expected: the second listing ends within LISTING_TIMEOUT_SECONDS.
With --control, only the first listing runs.
Exit status: 0 if correct, 1 if the defect shows, 2 after a setup error.
"""
import contextlib
import errno
import itertools
import multiprocessing
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

ENTRY_COUNT = 20000
LISTING_TIMEOUT_SECONDS = 20


def forward_bytes(source, target):
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 22):
            time.sleep(0.002)
            target.sendall(data)
        target.shutdown(socket.SHUT_RDWR)


def run_proxy(listener, server_port):
    while True:
        client = listener.accept()[0]
        server = socket.create_connection(("127.0.0.1", server_port))
        for sockets in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=sockets, daemon=True).start()


def rename_entries(path, first_index, rename_count):
    descriptor = os.open(path, os.O_RDONLY)
    names = [name for name in os.listdir(path) if int(name[1:]) % 2 == first_index]
    for index in itertools.cycle(range(len(names))):
        target = ("b" if names[index][0] == "a" else "a") + names[index][1:]
        with contextlib.suppress(OSError):
            os.rename(names[index], target, src_dir_fd=descriptor, dst_dir_fd=descriptor)
            names[index] = target
            rename_count.value += 1


def measure_listing(directory, label):
    """Returns False if the listing exceeds LISTING_TIMEOUT_SECONDS."""
    rename_count = multiprocessing.RawValue("q")
    writers = [
        multiprocessing.Process(
            target=rename_entries,
            daemon=True,
            args=(f"{directory}/host{index}/hot", index, rename_count),
        )
        for index in range(2)
    ]
    for writer in writers:
        writer.start()
    time.sleep(1)
    start_time = time.monotonic()
    lister = subprocess.Popen(["ls", "-f", f"{directory}/remote/hot"], stdout=subprocess.DEVNULL)
    with contextlib.suppress(subprocess.TimeoutExpired):
        lister.wait(LISTING_TIMEOUT_SECONDS)
    exit_status = lister.poll()
    print(
        (
            f"{label}: exit status {exit_status} after {time.monotonic() - start_time:.2f} s, "
            f"{rename_count.value} renames"
        ),
        flush=True,
    )
    for writer in writers:
        writer.kill()
        writer.join(10)
    lister.wait(30)
    return exit_status == 0


def run_scenario(binary, directory, cleanup):
    def run_poolfs(*arguments):
        subprocess.run([binary, *arguments], check=True, timeout=60, stdout=subprocess.DEVNULL)

    def start_daemon(*arguments):
        process = subprocess.Popen(
            [binary, *arguments],
            stderr=subprocess.STDOUT,
            stdout=open(f"{directory}/{arguments[0]}.output", "w"),
        )
        cleanup.callback(process.kill)
        cleanup.callback(process.wait, 20)
        cleanup.callback(process.terminate)

    def wait_until(predicate):
        for _ in range(200):
            if result := predicate():
                return result
            time.sleep(0.05)
        raise TimeoutError("a daemon did not start within 10 s")

    cleanup.callback(run_poolfs, "cluster", "down", directory)
    run_poolfs(
        "cluster",
        "up",
        directory,
        "--hosts=2",
        "--size=256M",
        "--max-entries=100000",
        "--records=50000",
    )
    start_daemon("serve", f"{directory}/pool", "--listen=127.0.0.1:0")
    port = int(
        wait_until(
            lambda: re.search(r"127\.0\.0\.1:(\d+)", open(f"{directory}/serve.output").read())
        )[1]
    )
    listener = socket.create_server(("127.0.0.1", 0))
    proxy = multiprocessing.Process(target=run_proxy, args=(listener, port), daemon=True)
    proxy.start()
    cleanup.callback(proxy.kill)
    for path in ("remote", "host0/hot", "host0/filler"):
        os.mkdir(f"{directory}/{path}")
    start_daemon(
        "mount",
        f"tcp://127.0.0.1:{listener.getsockname()[1]}",
        f"{directory}/remote",
        "--foreground",
    )
    wait_until(lambda: os.path.ismount(f"{directory}/remote"))
    for index in range(ENTRY_COUNT):
        os.mknod(f"{directory}/host0/hot/a{index}")
    if not measure_listing(directory, "free records"):
        return 1
    if "--control" in sys.argv:
        return 0
    for file_count in itertools.count():
        try:
            os.mknod(f"{directory}/host0/filler/{file_count}")
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            break
    for index in range(min(300, file_count)):
        os.unlink(f"{directory}/host{index % 2}/filler/{index}")
    return 0 if measure_listing(directory, "nearly full record heap") else 1


def main():
    try:
        with contextlib.ExitStack() as cleanup:
            directory = tempfile.mkdtemp(prefix="audit-", dir="/dev/shm")
            cleanup.callback(shutil.rmtree, directory, ignore_errors=True)
            return run_scenario(os.path.abspath(sys.argv[1]), directory, cleanup)
    except Exception:
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    sys.exit(main())
