"""A pool and its hosts, each with an HTTP listener. The script creates the cluster itself."""
import json
import os
import signal
import sys

from harness.cluster import Cluster, Host
from harness.mounts import detach_mount, is_mounted, list_mounts
from harness.network import find_free_port
from harness.processes import stop_process
from harness.verdict import SetupError, exit_with_verdict, get_binary, is_control_run
from harness.waiting import wait_until


class ListenerCluster(Cluster):
    """--remote puts the pool behind a memory server, and --uring selects the io_uring transport."""

    def __init__(self, binary, size="256M", mkfs_options=(), is_remote=False):
        super().__init__(binary)
        self.pool_file = self.pool = self.get_path("pool")
        self.mkfs_options = ["--size", size, "--temporary", *mkfs_options]
        self.is_remote = is_remote or "--remote" in sys.argv
        self.hosts = []

    def set_up(self):
        self.run_command("mkfs", self.pool_file, *self.mkfs_options)
        if self.is_remote:
            self.server_port = find_free_port()
            self.start_server()

    def start_server(self, *options):
        self.pool = self.start_memory_server(self.pool_file, self.server_port, *options)

    def kill_server(self):
        self.server.kill()
        self.server.wait()

    def create_host(self, address="127.0.0.1"):
        host = Host(self.get_path(f"host{len(self.hosts)}"), find_free_port(), address=address)
        os.mkdir(host.path)
        self.hosts.append(host)
        return host

    def start_host(self, *options, address="127.0.0.1", pool=None, transport=None):
        host = self.create_host(address)
        host.options = ("--http-listen", host.address, *options)
        return self.mount_host(host, pool, transport=transport)

    def mount_host(self, host, pool=None, **options):
        """Starts a daemon for `host`, which is new or whose daemon has ended."""
        host.process = self.start_daemon(
            host.name, pool or self.pool, host.path, *host.options, **options
        )
        is_ready = wait_until(
            lambda: self.is_host_ready(host) or host.process.poll() is not None, 20
        )
        if not is_ready or host.process.poll() is not None:
            raise SetupError(f"{host.name} is not mounted: {host.read_log()}")
        return host

    def is_host_ready(self, host):
        return is_mounted(host.path)

    def kill_host(self, host):
        host.process.kill()
        host.process.wait()
        for _ in list_mounts(host.path):
            detach_mount(host.path)

    def stop_host(self, host):
        host.process.send_signal(signal.SIGCONT)
        stop_process(host.process)
        self.kill_host(host)

    def create_tree(self, path, *options):
        self.run_command("cache", "create", path, *options)
        return path

    def get_status(self):
        return json.loads(self.run_command("status", self.pool, "--json").stdout)

    def list_terminated_processes(self):
        return [host.process for host in self.hosts if host.process]


def run_test(test, timeout=110):
    """`test(binary, is_control)` returns a list of violations."""
    exit_with_verdict(lambda: test(get_binary(), is_control_run()), timeout)
