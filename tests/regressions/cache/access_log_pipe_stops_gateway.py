#!/usr/bin/env python3
"""The reader of a gateway's access log exits, or stops reading. The gateway must go on serving
requests, and must exit with status 0 after SIGTERM."""
import os
import select

from harness.listener_cluster import ListenerCluster, run_test
from harness.waiting import wait_until
from cache_steps import start_gateway


def run_scenario(binary, _):
    violations = []
    with ListenerCluster(binary, "64M") as cluster:
        for reader_state in ("closed", "stopped"):
            path = f"{cluster.directory}/{reader_state}"
            os.mkfifo(path)
            reader = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
            gateway = start_gateway(cluster, "--access-log", path)
            if reader_state == "closed":
                os.close(reader)
            # The records exceed the capacity of the pipe.
            try:
                for _ in range(100):
                    gateway.send_request("GET", "/" + "a" * 2000)
            except OSError as error:
                violations.append(f"with a {reader_state} reader, a GET gives {error!r}")
            if reader_state == "stopped":
                select.select([reader], [], [], 30)
            gateway.process.terminate()
            wait_until(lambda: gateway.process.poll() is not None, 40)
            if (status := gateway.process.poll()) != 0:
                violations.append(f"with a {reader_state} reader, the exit status is {status}")
    return violations


run_test(run_scenario)
