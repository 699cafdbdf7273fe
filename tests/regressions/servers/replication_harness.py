"""Runs a ring of `poolfs serve --machines` processes on loopback, and mounts of their pool.

The pool has one partition for each machine, so machine K has the primary of member K in `poolK`,
and the backup of the previous member in `poolK.1`.
"""
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

PORT_RESERVATIONS = []


def find_port_pair():
    """Keeps a third port bound, so that concurrent runs select different pairs."""
    for _ in range(200):
        port = random.randrange(21000, 21996, 3)
        try:
            for candidate in (port, port + 1):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", candidate))
            PORT_RESERVATIONS.append(socket.socket())
            PORT_RESERVATIONS[-1].bind(("127.0.0.1", port + 2))
            return port
        except OSError:
            continue
    raise RuntimeError("no free port pair")


class Ring:
    def __init__(self, binary, machine_count=3, server_options=()):
        self.binary, self.server_options = binary, server_options
        self.directory = tempfile.mkdtemp(prefix="replication-", dir="/dev/shm")
        ports = set()
        while len(ports) < machine_count:
            ports.add(find_port_pair())
        self.machines = [f"127.0.0.1:{port}" for port in ports]
        self.url = "tcp://" + "+".join(self.machines)
        self.servers, self.mounts = {}, []

    def get_pool_path(self, index):
        return f"{self.directory}/pool{index}"

    def start_process(self, name, *arguments):
        with open(f"{self.directory}/{name}.log", "a") as log:
            return subprocess.Popen([self.binary, *arguments], stdout=log, stderr=log)

    def read_log(self, name, line_count=6):
        with open(f"{self.directory}/{name}.log") as log:
            return "".join(log.readlines()[-line_count:])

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

    def run_command(self, *arguments):
        return subprocess.run([self.binary, *arguments], capture_output=True, text=True, timeout=30)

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
        daemon = self.start_process(
            name, "mount", self.url, path, "--foreground", "--fuse-transport", "dev", *options
        )
        self.mounts.append((daemon, path))
        for _ in range(200):
            if os.path.ismount(path):
                return path
            if daemon.poll() is not None:
                break
            time.sleep(0.05)
        raise RuntimeError("mount failed: " + self.read_log(name))

    def remove_ring(self):
        for daemon, path in self.mounts:
            daemon.terminate()
            try:
                daemon.wait(4)
            except subprocess.TimeoutExpired:
                daemon.kill()
            subprocess.run(["umount", "-l", path], capture_output=True, timeout=10)
        for server in self.servers.values():
            server.kill()
            server.wait()
        shutil.rmtree(self.directory, ignore_errors=True)


def read_file(path):
    """Returns the content, or the OSError."""
    try:
        with open(path, "rb") as file:
            return file.read()
    except OSError as error:
        return error


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)


def write_partitions(mount_point, content):
    """Writes one file to each of three partitions: names of two hexadecimal digits rotate."""
    for index in range(3):
        write_file(f"{mount_point}/{index:02x}", content)


def read_partitions(mount_point, expected):
    """Returns `expected` if each file of write_partitions() has it, or else the first result."""
    results = (read_file(f"{mount_point}/{index:02x}") for index in range(3))
    return next((result for result in results if result != expected), expected)


def run_test(test, machine_count=3, server_options=()):
    """`test(ring, is_control)` returns a description of the bug, or None."""

    def raise_timeout(*_):
        raise RuntimeError("the test exceeded 110 s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(110)
    ring = Ring(os.path.abspath(sys.argv[1]), machine_count, server_options)
    try:
        assert ring.start_servers(), "the pool is not redundant: " + ring.read_log("server0")
        failure = test(ring, "--control" in sys.argv)
        status, verdict = (1, "BUG: " + failure) if failure else (0, "OK")
    except Exception as error:
        traceback.print_exc()
        status, verdict = 2, f"SET-UP FAILED: {error}"
    finally:
        signal.alarm(0)
        ring.remove_ring()
    print(verdict)
    sys.exit(status)
