#!/usr/bin/env python3
"""Of two hosts that rename one source to one target, exactly one succeeds, also if one is cut off.

Processes of the first host claim jobs by renaming them. A proxy stalls that host's traffic for 12
s, or 2 s with --control, and the second host claims all jobs that are left.
"""
import mmap
import os
import signal
import socket
import threading
import time

from harness.files import write_file
from harness.load_cluster import run_test
from harness.waiting import wait_or_fail

WORKER_COUNT, JOB_COUNT = 64, 50


def forward_bytes(source, target):
    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    try:
        while data := source.recv(1 << 20):
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def run_proxy(listener, server_port):
    while True:
        sockets = listener.accept()[0], socket.create_connection(("127.0.0.1", server_port))
        for pair in (sockets, sockets[::-1]):
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


def claim_jobs(host, worker_index, claims):
    for index in range(worker_index * JOB_COUNT, (worker_index + 1) * JOB_COUNT):
        try:
            path = f"{host}/{worker_index}/job{index}"
            os.rename(path, f"{path}.claimed")
            claims[index] = 1
        except FileNotFoundError:
            pass


def test(cluster, is_control):
    cluster.create_pool(is_remote=True)
    listener = socket.create_server(("127.0.0.1", 0))
    proxy_id = cluster.start_child(run_proxy, listener, int(cluster.url.rsplit(":", 1)[1]))
    proxy_url = f"tcp://127.0.0.1:{listener.getsockname()[1]}"
    first = cluster.start_host("--reconnect-timeout", "never", url=proxy_url)
    second = cluster.start_host()
    for index in range(WORKER_COUNT * JOB_COUNT):
        os.makedirs(f"{second}/{index // JOB_COUNT}", exist_ok=True)
        write_file(f"{second}/{index // JOB_COUNT}/job{index}", b"")
    first_claims, second_claims = (mmap.mmap(-1, WORKER_COUNT * JOB_COUNT) for _ in range(2))
    children = [
        cluster.start_child(claim_jobs, first, index, first_claims) for index in range(WORKER_COUNT)
    ]
    wait_or_fail(lambda: sum(first_claims[:]) > 300, 20, "300 claims", interval=0.02)
    os.kill(proxy_id, signal.SIGSTOP)
    children += [
        cluster.start_child(claim_jobs, second, index, second_claims)
        for index in range(WORKER_COUNT)
    ]
    time.sleep(2 if is_control else 12)
    os.kill(proxy_id, signal.SIGCONT)
    if any([cluster.wait_for_child(child) for child in children]):
        raise RuntimeError("a rename has failed with another error than ENOENT")
    wrong_counts = [
        sum(pair) for pair in zip(first_claims[:], second_claims[:]) if sum(pair) != 1
    ]
    if wrong_counts:
        return f"{len(wrong_counts)} jobs had these counts of successful renames: {wrong_counts}"
    return None


run_test(test)
