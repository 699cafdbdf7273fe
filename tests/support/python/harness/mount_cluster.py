"""A pool and its mounts, whose backend and transport the command line selects."""
import argparse
import os
import signal
import subprocess
import sys
import time

from harness.cluster import Cluster
from harness.files import read_file
from harness.mounts import is_mounted
from harness.network import find_free_port
from harness.verdict import SetupError, run_with_cluster
from harness.waiting import wait_or_fail


class MountCluster(Cluster):
    def __init__(self, arguments):
        super().__init__(os.path.abspath(arguments.binary))
        self.arguments = arguments
        self.pool = self.url = self.get_path("pool")
        self.daemons, self.mount_points = [], []

    def start_hosts(self, host_count, mkfs_options=(), mount_options=(), size="256M"):
        self.run_command("mkfs", self.pool, "--size", size, *mkfs_options)
        if self.arguments.backend == "tcp":
            self.url = self.start_memory_server(self.pool, find_free_port())
        return [self.add_host(mount_options) for _ in range(host_count)]

    def add_host(self, mount_options=()):
        name = f"host{len(self.mount_points)}"
        path = self.get_path(name)
        os.mkdir(path)
        self.mount_points.append(path)
        transport = self.arguments.transport
        self.daemons.append(
            self.start_daemon(name, self.url, path, *mount_options, transport=transport)
        )
        wait_or_fail(lambda: is_mounted(path), 30, f"the mount of {name}")
        os.stat(path)
        return path

    def pause_host(self, index):
        """The other threads run until one has taken the signal. A thread that waits for the
        daemon's own reply never stops, so waitpid() could hang.
        """
        daemon = self.daemons[index]
        daemon.send_signal(signal.SIGSTOP)
        wait_or_fail(lambda: b") T " in read_file(f"/proc/{daemon.pid}/stat"), 30, "the pause")

    def resume_host(self, index):
        self.daemons[index].send_signal(signal.SIGCONT)

    def fence_paused_host(self, index, before_resume=lambda: None):
        """For a remote host with a lease of 2 s. The command starts first, since execve() closes
        descriptors.
        """
        command = subprocess.Popen(
            ["sh", "-c", 'sleep 3; exec "$0" fence "$1" "$2"', self.binary, self.url, str(index)],
            stdout=subprocess.DEVNULL,
        )
        self.pause_host(index)
        status = command.wait(30)
        before_resume()
        self.resume_host(index)
        if status != 0:
            raise SetupError(f"poolfs fence exited with status {status}")
        time.sleep(2)


def run_test(test, backend="mapped"):
    """`test(cluster, is_control)` returns a description of the bug, or None."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("binary")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--backend", choices=["mapped", "tcp"], default=backend)
    parser.add_argument("--transport", choices=["dev", "uring"], default="dev")
    parser.add_argument("--variant", default="")
    parser.add_argument("--verbose", action="store_true")
    arguments = parser.parse_args()
    run_with_cluster(lambda: MountCluster(arguments), test, 100)
