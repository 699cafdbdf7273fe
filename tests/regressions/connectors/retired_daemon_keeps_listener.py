#!/usr/bin/env python3
"""A replaced daemon that still serves a bind mount must not keep the HTTP listening socket.

After `mount --replace`, the successor is stopped and started again with the same options. While it
is down, a connection must be refused or answered, and the restart must succeed.
The control has no bind mount, so the replaced daemon exits.
"""
import http.client
import os
import socket
import subprocess

from harness.client_cluster import ClientCluster
from harness.listener_cluster import run_test
from harness.mounts import is_mounted
from harness.verdict import SetupError
from harness.waiting import wait_until


def restart_successor(binary, is_control):
    with ClientCluster(binary) as cluster:
        host = cluster.start_host()
        cluster.run_command("cache", "create", f"{host.path}/cache")
        bind_path = f"{cluster.directory}/container"
        os.mkdir(bind_path)
        predecessor = host.process
        try:
            if not is_control:
                subprocess.run(
                    ["mount", "--bind", "--make-private", host.path, bind_path], check=True
                )
            host.process = cluster.start_process(
                host.name,
                "mount",
                "--replace",
                cluster.pool,
                host.path,
                "--foreground",
                "--fuse-transport",
                "dev",
                "--http-listen",
                f"127.0.0.1:{host.port}",
            )
            if not wait_until(lambda: open(f"{host.path}.log").read().count(" as host ") == 2, 20):
                raise SetupError("the replacement has not completed after 20 s")
            wait_until(lambda: predecessor.poll() is not None, 3)
            host.process.terminate()
            host.process.wait(20)

            violations = []
            connection = http.client.HTTPConnection("127.0.0.1", host.port, timeout=20)
            try:
                connection.request("GET", "/cache/object")
                connection.getresponse()
            except socket.timeout:
                violations.append("a GET is accepted and has no response after 20 s")
            except ConnectionError:
                pass
            connection.close()
            try:
                cluster.mount_host(host)
            except SetupError as error:
                violations.append(f"the restart fails: {str(error).splitlines()[-1]}")
            return violations
        finally:
            if is_mounted(bind_path):
                subprocess.run(["umount", "--lazy", bind_path], timeout=20)
            predecessor.kill()
            predecessor.wait()


run_test(restart_successor)
