#!/usr/bin/env python3
"""A cleanly stopped pool can be moved, and a lack of space gives an error.

A pool of 128 MiB is moved with `cp --sparse=always`, as `rsync -S` and `tar -S` do, to a file
system that has 48 MiB. Expected: `serve` refuses the file, or writes fail with an error while the
server keeps running and saved files stay readable. With --control, the file system has 256 MiB.
"""
import os
import signal
import threading
import time

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.processes import run_checked


def test(network, is_control):
    pool_path, original_path = network.get_pool_path("server"), network.directory + "/original"
    network.run_local_command("mkfs", original_path, "--size", "128M", "--max-hosts", "8")
    directory = os.path.dirname(pool_path)
    run_checked(
        "mount",
        "-t",
        "tmpfs",
        "-o",
        f"size={256 if is_control else 48}M",
        "servers-disk",
        directory,
    )
    run_checked("cp", "--sparse=always", original_path, pool_path)
    network.start_single_server("server")
    time.sleep(1)
    if (network.servers["server"].poll() or 0) > 0:
        return print("refused:", network.read_log("server", 1))
    path = network.mount_pool(
        "host", "tcp://" + network.get_endpoint("server"), "--reconnect-timeout", "2s"
    )
    content = os.urandom(1 << 20)

    def write_files():
        try:
            for index in range(70):
                write_file(f"{path}/file{index}", content)
        except OSError as error:
            print(f"file{index}: {error.strerror}")

    writer = threading.Thread(target=write_files, daemon=True)
    writer.start()
    writer.join(20)
    if writer.is_alive():
        print(network.read_log("server", 3) + network.read_log("host", 3))
        network.stop_server("server", signal.SIGKILL)
        writer.join(10)
        return "a write neither returned nor failed in 20 s, with --reconnect-timeout 2s"
    status = network.servers["server"].poll()
    if status is not None and status < 0:
        return (
            f"the server was killed by {signal.Signals(-status).name} without a message; reading a"
            f" saved file gives {try_read_file(path + '/file0')!r:.40}"
        )


run_test(test)
