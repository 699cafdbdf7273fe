#!/usr/bin/env python3
"""An fallocate() that extends a file after another host's build needs a later time.

A remote host's link holds one of the last four requests of the call for 2.5 s. After 2 s
another host writes `output`, and still finds the old size. With --control the call is ftruncate().
"""
import os
import threading
import time

from harness.library_cluster import run_test
from harness.proxy import PausableProxy
from harness.verdict import SetupError


class CountingProxy(PausableProxy):
    remaining_request_count = 0  # The request that reduces this to 0 starts the pause.

    def forward_bytes(self, source, target):
        is_from_host = source.getsockname() == self.listener.getsockname()
        try:
            while data := source.recv(1 << 20):
                if is_from_host and self.remaining_request_count > 0:
                    self.remaining_request_count -= 1
                    if self.remaining_request_count == 0:
                        self.is_forwarding.clear()
                self.is_forwarding.wait(20)
                target.sendall(data)
        except OSError:
            pass


def allocate_range(descriptor, size):
    os.posix_fallocate(descriptor, 0, size)


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "128M")
    url = cluster.start_server()
    proxy = CountingProxy(int(url.rsplit(":", 1)[1]))
    writer_mount = cluster.start_mount("writer", proxy.url)
    builder_mount = cluster.start_mount("builder", url)
    delay_count = 0
    change_size = os.ftruncate if is_control else allocate_range
    for index in range(16):
        sample, descriptor = (
            os.open(f"{writer_mount}/{name}{index}", os.O_RDWR | os.O_CREAT)
            for name in ("sample", "input")
        )
        for file in (sample, descriptor):
            os.write(file, b"x" * 9000)
        time.sleep(0.1)
        # An equal call without a delay gives the number of requests.
        proxy.remaining_request_count = 1000
        change_size(sample, 20000)
        proxy.remaining_request_count = max(1, 1000 - proxy.remaining_request_count - index % 4)
        thread = threading.Thread(target=change_size, args=(descriptor, 20000))
        thread.start()
        thread.join(0.2)
        if not thread.is_alive():
            proxy.remaining_request_count = 0
            proxy.is_forwarding.set()
            continue
        time.sleep(1.8)
        output_path, input_path = f"{builder_mount}/output{index}", f"{builder_mount}/input{index}"
        open(output_path, "w").close()
        time.sleep(0.5)
        size_after_build = os.stat(input_path).st_size
        proxy.is_forwarding.set()
        thread.join(20)
        status = os.stat(input_path)
        if (size_after_build, status.st_size) != (9000, 20000):
            continue
        delay_count += 1
        if (age := os.stat(output_path).st_mtime - status.st_mtime) > 0:
            return f"round {index + 1}: input grew after output was built, but is {age:.2f} s older"
    if delay_count == 0:
        raise SetupError("no call was delayed before its commit")
    return None


run_test(find_violation)
