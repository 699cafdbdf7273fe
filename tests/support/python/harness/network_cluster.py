"""Runs poolfs servers and mounts, each in a network namespace of its own, behind one router."""
import json
import os
import secrets
import signal
import subprocess
import sys

from harness.cluster import Cluster
from harness.files import write_file
from harness.mounts import enter_private_mount_namespace, is_mounted
from harness.processes import run_checked
from harness.verdict import SetupError, get_binary, run_with_cluster
from harness.waiting import wait_until

DELAY_PROGRAM = """
import collections, fcntl, os, select, struct, sys, time
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
delay, queue, device = float(sys.argv[1]), collections.deque(), os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"tun0", IFF_TUN | IFF_NO_PI))
print("ready", flush=True)
end_time = time.monotonic() + 600
while time.monotonic() < end_time:
    if select.select([device], [], [], max(queue[0][0] - time.monotonic(), 0) if queue else 1)[0]:
        queue.append((time.monotonic() + delay, os.read(device, 65536)))
    while queue and queue[0][0] <= time.monotonic():
        os.write(device, queue.popleft()[1])
"""


class Network(Cluster):
    """Node N has the address 10.77.N.2. The router drops the packets of blocked node pairs."""

    def __init__(self, binary):
        super().__init__(binary)
        self.prefix = "servers-" + secrets.token_hex(3)
        self.router = self.prefix + "-router"
        self.namespaces, self.indices, self.mount_points = [], {}, []
        self.servers, self.daemons = {}, {}
        self.token_path = self.directory + "/token"
        write_file(self.token_path, secrets.token_hex(16).encode())

    def set_up(self):
        self.add_namespace(self.router)
        self.run_in_router("sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
        self.run_in_router(
            "nft",
            "-f",
            "-",
            input="table ip faults { chain forward { type filter hook forward priority 0; }\n}\n",
        )

    def add_namespace(self, name):
        run_checked("ip", "netns", "add", name)
        self.namespaces.append(name)

    def run_in_router(self, *arguments, input=None):
        return run_checked("nsenter", f"--net=/run/netns/{self.router}", *arguments, input=input)

    def get_address(self, node):
        if node not in self.indices:
            index = self.indices[node] = len(self.indices) + 1
            namespace = f"{self.prefix}-{node}"
            self.add_namespace(namespace)
            self.run_in_router(
                "ip",
                "-batch",
                "-",
                input=(
                    f"link add v{index} type veth peer name eth0 netns {namespace}\n"
                    f"addr add 10.77.{index}.1/24 dev v{index}\nlink set v{index} up\n"
                ),
            )
            run_checked(
                "nsenter",
                f"--net=/run/netns/{namespace}",
                "ip",
                "-batch",
                "-",
                input=(
                    f"link set lo up\naddr add 10.77.{index}.2/24 dev eth0\nlink set eth0 up\n"
                    f"route add default via 10.77.{index}.1\n"
                ),
            )
            os.makedirs(f"{self.directory}/{node}", exist_ok=True)
        return f"10.77.{self.indices[node]}.2"

    def set_blocked_pairs(self, pairs, action="drop"):
        """Replaces all rules. A pair is (source node, destination node)."""
        rules = "".join(
            f"add rule ip faults forward ip saddr {self.get_address(source)} "
            f"ip daddr {self.get_address(destination)} {action}\n"
            for source, destination in pairs
        )
        self.run_in_router("nft", "-f", "-", input="flush chain ip faults forward\n" + rules)

    def block_pages(self, source, destination):
        """Drops each packet that is large enough for a part of a page. The small packets of
        elections still pass. `set_blocked_pairs([])` ends this.
        """
        self.set_blocked_pairs([(source, destination)], "meta length > 1200 drop")

    def start_repair(self, url):
        """Starts `fsck --repair`. Returns its process once the server `a` or `b` has begun to
        repair its file, with single pages or with a catch-up.
        """

        def count_events(text):
            return sum(self.read_log(node, 1000).count(text) for node in "ab")

        join_count = count_events("is now joining")
        repair = self.start_process("operator", "fsck", "--repair", url, log_name="repair")
        if not wait_until(
            lambda: count_events("has found damage") or count_events("is now joining") > join_count,
            90,
        ):
            raise SetupError("no repair has begun: " + self.read_log("repair"))
        return repair

    def partition_nodes(self, first_nodes, second_nodes):
        pairs = [
            (first, second) for first in first_nodes for second in second_nodes if first != second
        ]
        self.set_blocked_pairs(pairs + [pair[::-1] for pair in pairs])

    def delay_packets(self, node, round_trip_time):
        """Delays each packet that `node` sends. At most one call for each network."""
        self.get_address(node)
        self.processes.append(
            subprocess.Popen(
                [
                    "nsenter",
                    f"--net=/run/netns/{self.router}",
                    sys.executable,
                    "-c",
                    DELAY_PROGRAM,
                    str(round_trip_time),
                ],
                stdout=subprocess.PIPE,
            )
        )
        self.processes[-1].stdout.readline()
        self.run_in_router(
            "sh",
            "-ec",
            (
                "for path in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $path; done; "
                "ip link set tun0 up txqueuelen 20000; ip route add default dev tun0 table 100; "
                f"ip rule add iif v{self.indices[node]} table 100"
            ),
        )

    def make_command(self, node, *arguments):
        self.get_address(node)
        return [
            "nsenter",
            f"--net=/run/netns/{self.prefix}-{node}",
            self.binary,
            *arguments,
            "--token-file",
            self.token_path,
        ]

    def run_command(self, node, *arguments, timeout=40):
        return subprocess.run(
            self.make_command(node, *arguments), capture_output=True, text=True, timeout=timeout
        )

    def run_local_command(self, *arguments):
        return subprocess.run([self.binary, *arguments], capture_output=True, text=True, timeout=40)

    def get_pool_path(self, node):
        self.get_address(node)
        return f"{self.directory}/{node}/pool"

    def get_endpoint(self, node):
        return self.get_address(node) + ":24000"

    def get_ring_url(self, machines):
        return "tcp://" + "+".join(map(self.get_endpoint, machines))

    def start_ring_server(self, node, machines, *options, size="192M"):
        """Without --partitions in `options`, each machine has one primary and one backup."""
        if not any(option.startswith("--partitions") for option in options):
            options = (*options, f"--partitions={len(machines)}")
        self.servers[node] = self.start_process(
            node,
            "serve",
            self.get_pool_path(node),
            "--machines",
            ",".join(map(self.get_endpoint, machines)),
            "--size",
            size,
            "--max-hosts",
            "16",
            "--threads",
            "2",
            *options,
        )

    def start_ring(self, machines, *options, size="192M"):
        for node in machines:
            self.start_ring_server(node, machines, *options, size=size)
        url = self.get_ring_url(machines)
        if not self.wait_for_redundancy(url):
            raise SetupError("the pool is not redundant: " + self.read_log(machines[0]))
        return url

    def make_partitions(self, nodes, *options):
        """Creates a pool, and gives each of `nodes` the file of one partition."""
        path = self.get_pool_path(nodes[0])
        run_checked(self.binary, "mkfs", path, "--partitions", str(len(nodes)), *options)
        for index, node in enumerate(nodes[1:], 1):
            os.rename(f"{path}{index}", self.get_pool_path(node))

    def start_single_server(self, node, *options):
        self.servers[node] = self.start_process(
            node,
            "serve",
            self.get_pool_path(node),
            "--listen",
            self.get_endpoint(node),
            "--threads",
            "2",
            *options,
        )

    def start_peer_server(self, node, peer, arbiter, *options):
        self.start_single_server(
            node,
            "--peer",
            self.get_endpoint(peer),
            "--arbiter",
            self.get_endpoint(arbiter),
            *options,
        )

    def start_arbiter(self, node):
        self.servers[node] = self.start_process(
            node, "arbiter", "--listen", self.get_endpoint(node)
        )

    def stop_server(self, node, signal_number=signal.SIGTERM):
        self.servers[node].send_signal(signal_number)
        return self.servers[node].wait(20)

    def get_members(self, url, node="operator"):
        try:
            status = self.run_command(node, "status", url, "--json")
            return [] if "not formatted" in status.stderr else json.loads(status.stdout)["members"]
        except (ValueError, KeyError):
            return []

    def wait_for_redundancy(self, url, timeout=20):
        def is_redundant():
            members = self.get_members(url)
            return members and all(member["is_redundant"] for member in members)

        return wait_until(is_redundant, timeout, 0.1)

    def try_mount(self, node, url, *options, transport="dev"):
        """Returns the mount point, or None if the daemon exits."""
        self.get_address(node)
        path = f"{self.directory}/{node}/mount"
        if path not in self.mount_points:
            os.mkdir(path)
            self.mount_points.append(path)
        subprocess.run(["umount", "-l", path], capture_output=True, timeout=10)
        daemon = self.daemons[node] = self.start_process(
            node,
            "mount",
            url,
            path,
            "--foreground",
            "--fuse-transport",
            transport,
            "--content-cache",
            "32M",
            *options,
        )
        wait_until(lambda: daemon.poll() is not None or is_mounted(path), 30)
        return path if daemon.poll() is None and is_mounted(path) else None

    def mount_pool(self, node, url, *options, transport="dev"):
        path = self.try_mount(node, url, *options, transport=transport)
        if path is None:
            raise SetupError("mount failed: " + self.read_log(node))
        return path

    def unmount_pool(self, node):
        self.daemons[node].terminate()
        self.daemons[node].wait(20)

    def start_process(self, node, *arguments, log_name=None):
        return self.start_logged_program(log_name or node, self.make_command(node, *arguments))

    def list_terminated_processes(self):
        return []

    def remove_all(self):
        for daemon in self.daemons.values():
            daemon.terminate()
        wait_until(lambda: all(daemon.poll() is not None for daemon in self.daemons.values()), 2)
        super().remove_all()
        for name in self.namespaces:
            subprocess.run(["ip", "netns", "delete", name], capture_output=True, timeout=10)


def run_test(test, timeout=110):
    """`test(network, is_control)` returns a description of the bug, or None."""

    def create_network():
        enter_private_mount_namespace()
        os.makedirs("/run/netns", exist_ok=True)
        for path in ("/dev/shm", "/run/netns"):
            run_checked("mount", "-t", "tmpfs", "servers-private", path)
        return Network(get_binary())

    run_with_cluster(create_network, test, timeout)
