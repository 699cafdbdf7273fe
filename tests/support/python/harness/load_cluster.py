"""A pool and its mounts for scripts whose child processes load them until the end."""
import os
import sys
import traceback

from harness.cluster import Cluster
from harness.mounts import enter_private_mount_namespace
from harness.network import find_free_port, send_request
from harness.processes import run_checked
from harness.verdict import get_binary, run_with_cluster
from harness.waiting import wait_or_fail


class LoadCluster(Cluster):
    """--remote puts the pool behind a memory server, and --uring selects the io_uring transport."""

    child_timeout = 110

    def __init__(self, binary):
        # A private /dev/shm takes the pool and the state files of killed daemons.
        enter_private_mount_namespace()
        run_checked("mount", "-t", "tmpfs", "load", "/dev/shm")
        super().__init__(binary)
        self.url = self.get_path("pool")
        self.daemons, self.http_ports = {}, {}

    def start_server(self):
        self.start_memory_server(self.get_path("pool"), int(self.url.rpartition(":")[2]))
        wait_or_fail(
            lambda: not self.run_command("status", self.url, check=False).returncode,
            20,
            "the memory server",
        )

    def create_pool(self, *options, size="256M", is_remote=False):
        self.run_command("mkfs", self.url, "--size", size, *options)
        if is_remote or "--remote" in sys.argv:
            self.url = f"tcp://127.0.0.1:{find_free_port()}"
            self.start_server()

    def start_host(self, *options, url=None):
        name = f"host{len(self.daemons)}"
        mount = self.get_path(name)
        os.mkdir(mount)
        self.http_ports[mount] = find_free_port()
        options = ("--http-listen", f"127.0.0.1:{self.http_ports[mount]}", *options)
        self.daemons[mount] = self.start_daemon(name, url or self.url, mount, *options)
        wait_or_fail(lambda: os.path.ismount(mount), 20, f"the mount at {mount}", interval=0.02)
        return mount

    def send_request(self, mount, *arguments, **options):
        return send_request(self.http_ports[mount], *arguments, timeout=60, **options)

    def start_child(self, function, *arguments):
        """The child exits with 0 when `function` returns, and with 2 when it raises."""

        def run_function():
            try:
                function(*arguments)
            except BaseException:
                traceback.print_exc()
                return 2

        return super().start_child(run_function)

    def list_terminated_processes(self):
        return []


def run_test(test):
    """`test(cluster, is_control)` returns a description of the bug, or None."""
    run_with_cluster(lambda: LoadCluster(get_binary()), test, 110)
