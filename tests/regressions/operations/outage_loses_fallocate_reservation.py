#!/usr/bin/env python3
"""The reservation of fallocate() must survive a server outage during a write on a full pool.

The memory server pauses for longer than --reconnect-timeout while a write has borrowed reserved
blocks. The daemon is stopped for a moment only to select that instant. Afterwards both hosts run.
In the control, the server's pause is shorter than --reconnect-timeout."""
import os
import signal
import subprocess
import sys
import time

from harness.operator_cluster import run_test
from harness.processes import pause_daemon
from harness.waiting import wait_until
from full_pool_steps import fill_data_heap

FILE_SIZE = 16 << 20
BLOCK_SIZE = 4096
WRITER = f"""import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
for offset in range(0, {FILE_SIZE}, 1 << 20): os.pwrite(descriptor, b"a" * (1 << 20), offset)"""


def stop_during_block_transfer(daemon, writer, path):
    while writer.poll() is None:
        pause_daemon(daemon)
        time.sleep(0.005)
        if os.stat(path).st_blocks * 512 < FILE_SIZE:
            return True
        daemon.send_signal(signal.SIGCONT)
        time.sleep(0.0002)
    return False


def check_behaviour(fixture):
    url, server = fixture.serve_pool(fixture.create_pool("pool"))
    observer = fixture.mount_pool(url)
    root = fixture.mount_pool(url, "--reconnect-timeout", "3s")
    daemon = fixture.daemons[root]
    names = [f"file{index}" for index in range(4)]
    for name in names:
        with open(f"{observer}/{name}", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, FILE_SIZE)
    fill_data_heap(f"{observer}/filler")
    for name in names:
        writer = fixture.start_program(
            [sys.executable, "-c", WRITER, f"{root}/{name}"], stderr=subprocess.DEVNULL
        )
        if stop_during_block_transfer(daemon, writer, f"{observer}/{name}"):
            break
    server.send_signal(signal.SIGSTOP)
    os.waitpid(server.pid, os.WUNTRACED)
    daemon.send_signal(signal.SIGCONT)
    time.sleep(0.5 if fixture.is_control else 12)
    server.send_signal(signal.SIGCONT)
    writer.wait(30)
    assert wait_until(lambda: os.path.exists(f"{root}/{name}"), 60)
    reserved_size = os.stat(f"{observer}/{name}").st_blocks * 512
    print(f"the file has {reserved_size} bytes of blocks for a size of {FILE_SIZE}")
    fill_data_heap(f"{root}/second_filler")
    fill_data_heap(f"{observer}/third_filler")
    with open(f"{root}/{name}", "r+b", buffering=0) as file:
        for offset in range(0, FILE_SIZE, BLOCK_SIZE):
            if os.pread(file.fileno(), 1, offset) != b"\0":
                continue
            try:
                os.pwrite(file.fileno(), b"b" * BLOCK_SIZE, offset)
            except OSError as error:
                return f"the first write to the reserved block at offset {offset} fails: {error}"


run_test(check_behaviour)
