"""Runs a ring of `poolfs serve --machines` processes on loopback, and mounts of their pool.

The pool has one partition for each machine, so machine K has the primary of member K in `poolK`,
and the backup of the previous member in `poolK.1`.
"""
import json
import os
import signal
import time

from harness.cluster import Cluster
from harness.network import find_port_pair
from harness.verdict import SetupError, get_binary, run_with_cluster


class Ring(Cluster):
    command_timeout = 30

    def __init__(self, binary, machine_count=3, server_options=()):
        super().__init__(binary)
        self.server_options = server_options
        ports = set()
        while len(ports) < machine_count:
            ports.add(find_port_pair())
        self.machines = [f"127.0.0.1:{port}" for port in ports]
        self.url = "tcp://" + "+".join(self.machines)
        self.servers, self.mounts = {}, []

    def run_command(self, *arguments):
        return super().run_command(*arguments, check=False)

    def get_pool_path(self, index):
        return f"{self.directory}/pool{index}"

    def start_server(self, index):
        self.servers[index] = self.start_process(
            f"server{index}",
            "serve",
            self.get_pool_path(index),
            "--machines",
            ",".join(self.machines),
            "--this-machine",
            self.machines[index],
            *(() if "--size" in self.server_options else ("--size", "192M")),
            "--partitions",
            str(len(self.machines)),
            "--max-hosts",
            "8",
            "--threads",
            "2",
            *self.server_options,
        )

    def stop_server(self, index, signal_number=signal.SIGKILL):
        self.servers[index].send_signal(signal_number)
        self.servers[index].wait(15)

    def wait_for_redundancy(self, timeout=15):
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            try:
                status = self.run_command("status", self.url, "--json")
                members = json.loads(status.stdout)["members"]
                if (
                    len(members) == len(self.machines)
                    and all(member["is_redundant"] for member in members)
                    and "not formatted" not in status.stderr
                ):
                    return True
            except (ValueError, KeyError):
                pass
            time.sleep(0.05)
        return False

    def start_servers(self):
        for index in range(len(self.machines)):
            self.start_server(index)
        return self.wait_for_redundancy()

    def mount_pool(self, *options):
        name = f"mount{len(self.mounts)}"
        path = f"{self.directory}/{name}"
        os.mkdir(path)
        daemon = self.start_daemon(name, self.url, path, *options)
        self.mounts.append((daemon, path))
        for _ in range(200):
            if os.path.ismount(path):
                return path
            if daemon.poll() is not None:
                break
            time.sleep(0.05)
        raise SetupError("mount failed: " + self.read_log(name))

    def list_terminated_processes(self):
        return [daemon for daemon, _ in self.mounts]


def run_test(test, machine_count=3, server_options=()):
    """`test(ring, is_control)` returns a description of the bug, or None."""

    def find_bug(ring, is_control):
        assert ring.start_servers(), "the pool is not redundant: " + ring.read_log("server0")
        return test(ring, is_control)

    run_with_cluster(lambda: Ring(get_binary(), machine_count, server_options), find_bug, 110)
