#!/usr/bin/env python3
"""A server whose file is overwritten logs that, and refuses every client until it is restarted.

`cp OLD POOL` overwrites the file of a single server that has one mount. Expected: the server keeps
running, or exits with a message, and is not killed by a signal. With --control, the copy does not
truncate the file first (`dd conv=notrunc`).
"""
import signal
import threading
import time

from harness.files import try_read_file, write_file
from harness.network_cluster import run_test
from harness.processes import run_checked


def test(network, is_control):
    pool_path = network.get_pool_path("server")
    network.run_local_command("mkfs", pool_path, "--size", "256M", "--max-hosts", "8")
    run_checked("cp", pool_path, pool_path + ".old")
    network.start_single_server("server")
    time.sleep(0.5)
    path = network.mount_pool(
        "host", "tcp://" + network.get_endpoint("server"), "--reconnect-timeout", "1s"
    )
    write_file(path + "/file", b"content")

    def read_until_failure():
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline and try_read_file(path + "/file") == b"content":
            pass

    reader = threading.Thread(target=read_until_failure, daemon=True)
    reader.start()
    if is_control:
        run_checked("dd", f"if={pool_path}.old", f"of={pool_path}", "bs=1M", "conv=notrunc")
    else:
        run_checked("cp", pool_path + ".old", pool_path)
    reader.join(15)
    status = network.servers["server"].poll()
    print(network.read_log("server", 3))
    if status is not None and status < 0:
        return f"the server was killed by {signal.Signals(-status).name}, and logged no cause"


run_test(test)
