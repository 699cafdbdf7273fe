#!/usr/bin/env -S python3 -B
"""machine_faults.py POOLFS POOLFS_FAULT SCHEDULE: the fault test for separate machines, with a
network namespace for each machine. docs/guarantees.md lists the faults of each schedule.
"""
import contextlib
import itertools
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness.files import write_file
from harness.network_cluster import run_test
from harness.processes import run_checked
from harness.waiting import wait_until

HOSTS = [f"host{index}" for index in range(4)]
HTTP_ADDRESS = "127.0.0.1:8080"  # In the network namespace of each host.
RECOVERY_TIMEOUT_SECONDS = 120


def require_condition(predicate, description):
    if not wait_until(predicate, RECOVERY_TIMEOUT_SECONDS):
        raise RuntimeError(f"not true after {RECOVERY_TIMEOUT_SECONDS} s: {description}")


class Experiment:
    """Mounts HOSTS, and runs the recording clients on each."""

    def __init__(self, network, url, lease_seconds=120, reconnect_timeout_seconds=15):
        self.network, self.url = network, url
        self.reconnect_timeout_seconds = reconnect_timeout_seconds
        self.history_directory = network.directory + "/history"
        self.client_ids, self.clients = itertools.count(), {}
        run_checked(
            sys.argv[2],
            "init",
            self.history_directory,
            "--cache-tree",
            f"--lease-seconds={lease_seconds}",
            f"--reconnect-timeout-seconds={reconnect_timeout_seconds}",
        )
        write_file(network.directory + "/url", f"http://{HTTP_ADDRESS}".encode())
        for host in HOSTS:
            self.mount_pool(host)
        tree = self.get_tree(HOSTS[0])
        run_checked(network.binary, "cache", "create", "--independent", tree)
        self.wait_for_recorder(self.start_recorder("prepare", HOSTS[0], tree))
        for host in HOSTS:
            self.start_clients(host)
        self.wait_for_hosts(HOSTS)

    def get_tree(self, host):
        return f"{self.network.directory}/{host}/mount/cache"

    def mount_pool(self, host):
        self.network.mount_pool(
            host,
            self.url,
            f"--http-listen={HTTP_ADDRESS}",
            f"--reconnect-timeout={self.reconnect_timeout_seconds}s",
        )

    def start_recorder(self, command, host, *arguments):
        """A `host` of None stands for all hosts."""
        client_id = next(self.client_ids)
        process = subprocess.Popen(
            [
                "nsenter",
                f"--net=/run/netns/{self.network.prefix}-{host or HOSTS[0]}",
                sys.argv[2],
                command,
                self.history_directory,
                *arguments,
                f"--host={HOSTS.index(host) if host else 0xFFFF}",
                f"--client={client_id}",
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        process.event_file = Path(self.history_directory, f"client{client_id}.events")
        self.network.processes.append(process)
        return process

    def wait_for_recorder(self, process):
        process.communicate(timeout=RECOVERY_TIMEOUT_SECONDS)
        if process.returncode != 0:
            raise RuntimeError(f"{process.args} exited with {process.returncode}")

    def start_clients(self, host):
        url_option = f"--http-url-file={self.network.directory}/url"
        self.clients[host] = [
            self.start_recorder("client", host, self.get_tree(host), "--load=0.005", url_option),
            self.start_recorder("lock-client", host, self.get_tree(host)),
        ]

    def wait_for_hosts(self, hosts):
        """Waits until each host can write to every member, and its client has made new calls."""

        def try_write(host):
            with contextlib.suppress(OSError):
                write_file(f"{self.get_tree(host)}/../{host}", b"x" * (1 << 20))
                return True

        def get_record_size(host):
            event_file = self.clients[host][0].event_file
            return event_file.stat().st_size if event_file.exists() else 0

        for host in hosts:
            require_condition(lambda: try_write(host), f"{host} can write")
        for host, size in [(host, get_record_size(host)) for host in hosts]:
            require_condition(lambda: get_record_size(host) > size + 4096, f"{host} makes calls")

    @contextlib.contextmanager
    def record_fault(self, kind, hosts):
        """Only the faults that are recorded excuse an error. [None] is a fault of all hosts."""
        recorders = [
            self.start_recorder("record-fault", host, kind, "--until-end-of-input")
            for host in hosts
        ]
        for recorder in recorders:
            recorder.stdout.readline()
        yield
        self.wait_for_hosts(HOSTS)
        for recorder in recorders:
            self.wait_for_recorder(recorder)

    @contextlib.contextmanager
    def drop_packets(self, nodes, direction="both", peers=None, action="drop"):
        """Drops the packets that `nodes` have "sent" to `peers`, or "received", or "both"."""
        pairs = list(itertools.product(nodes, peers or set(self.network.indices) - set(nodes)))
        reverse_pairs = [pair[::-1] for pair in pairs]
        choices = {"sent": pairs, "received": reverse_pairs, "both": pairs + reverse_pairs}
        self.network.set_blocked_pairs(choices[direction], action)
        yield
        self.network.set_blocked_pairs([])

    def lose_packets(self, nodes):
        with self.drop_packets(nodes, action="numgen random mod 50 0 drop"):
            time.sleep(3)

    def finish_run(self):
        """Returns the violations, or None."""
        clients = list(itertools.chain(*self.clients.values()))
        for client in clients:
            client.terminate()
        for client in clients:
            self.wait_for_recorder(client)
        for host in HOSTS[:2]:
            self.wait_for_recorder(self.start_recorder("audit", host, self.get_tree(host)))
        for host in HOSTS:
            self.network.unmount_pool(host)
        if subprocess.run([sys.argv[2], "check", self.history_directory]).returncode != 0:
            return "the checker rejects the history"
        fsck = self.network.run_command("operator", "fsck", self.url, timeout=None)
        return f"fsck: {fsck.stdout}{fsck.stderr}" if fsck.returncode != 0 else None


def wait_for_pool(network, url):
    require_condition(
        lambda: network.run_command("operator", "status", url).returncode == 0, "the servers answer"
    )


def start_partitioned_pool(network, servers, lease_seconds):
    first_path = network.get_pool_path(servers[0])
    run_checked(
        network.binary,
        "mkfs",
        first_path,
        "--size=256M",
        "--max-hosts=8",
        f"--partitions={len(servers)}",
        f"--lease={lease_seconds}s",
    )
    for index, server in enumerate(servers[1:], 1):
        os.rename(f"{first_path}{index}", network.get_pool_path(server))
    for server in servers:
        network.start_single_server(server)
    url = "tcp://" + ",".join(map(network.get_endpoint, servers))
    wait_for_pool(network, url)
    return url


def inject_host_faults(network):
    lease_seconds = 2
    url = start_partitioned_pool(network, ["a", "b"], lease_seconds)
    experiment = Experiment(network, url, lease_seconds)
    survivors, victims = HOSTS[:2], HOSTS[2:]

    def count_log_messages(text):
        return sum(network.read_log(host, 0).count(text) for host in survivors)

    # The last partition outlasts the reconnect timeout, and the survivors fence the victims.
    for direction, message in (
        ("sent", "has expired"),
        ("received", "has expired"),
        ("both", "recovered the space"),
    ):
        expected_count = count_log_messages(message) + len(victims)
        with experiment.record_fault("pause", victims), experiment.drop_packets(victims, direction):
            require_condition(lambda: count_log_messages(message) >= expected_count, message)
            experiment.wait_for_hosts(survivors)
    # A power loss: the servers get no FIN or reset from the dead daemon.
    with experiment.record_fault("kill", victims[:1]):
        with experiment.drop_packets(victims[:1]):
            network.daemons[victims[0]].kill()
            network.daemons[victims[0]].wait()
            experiment.wait_for_hosts(survivors)
        experiment.mount_pool(victims[0])
    return experiment


def inject_server_faults(network):
    servers = ["a", "b"]
    experiment = Experiment(network, start_partitioned_pool(network, servers, 120), 120, 6)
    experiment.lose_packets(servers)
    for server, direction, seconds in (
        ("a", "sent", 2),
        ("b", "received", 2),
        ("a", "both", 8),
        ("b", "both", 8),
    ):
        with experiment.record_fault("pause", [None]), experiment.drop_packets([server], direction):
            time.sleep(seconds)
    # A power loss that keeps the pool's memory.
    with experiment.record_fault("pause", [None]), experiment.drop_packets(["a"]):
        network.stop_server("a", signal.SIGKILL)
        time.sleep(2)
        network.start_single_server("a")
    return experiment


def wait_for_ring(experiment):
    if not experiment.network.wait_for_redundancy(experiment.url, RECOVERY_TIMEOUT_SECONDS):
        raise RuntimeError(f"{experiment.url} is not redundant after {RECOVERY_TIMEOUT_SECONDS} s")
    experiment.wait_for_hosts(HOSTS)


def inject_replica_faults(network, *options):
    """P6: no fault is recorded, and every host must proceed during each."""
    machines = ["a", "b", "c"]
    url = network.start_ring(machines, *options)
    wait_for_pool(network, url)
    experiment = Experiment(network, url)
    experiment.lose_packets(machines)
    for machine, direction, peers in (
        ("a", "both", HOSTS),
        ("b", "both", None),
        ("c", "sent", None),
        ("a", "received", None),
    ):
        wait_for_ring(experiment)
        with experiment.drop_packets([machine], direction, peers):
            experiment.wait_for_hosts(HOSTS)
    # Power losses.
    for machine, keeps_files in (("a", False), ("b", True)):
        wait_for_ring(experiment)
        with experiment.drop_packets([machine]):
            network.stop_server(machine, signal.SIGKILL)
            experiment.wait_for_hosts(HOSTS)
        if not keeps_files:
            for path in Path(network.directory, machine).glob("pool*"):
                path.unlink()
        network.start_ring_server(machine, machines, *options)
    wait_for_ring(experiment)
    return experiment


def replace_replicas(network):
    """P6: every machine is destroyed, and an empty one with a new address replaces it."""
    machines = [f"old{index}" for index in range(6)]
    options = ("--partitions=auto",)
    experiment = Experiment(network, network.start_ring(machines, *options, size="512M"))
    for index, machine in enumerate(machines):
        with experiment.drop_packets([machine]):
            network.stop_server(machine, signal.SIGKILL)
            experiment.wait_for_hosts(HOSTS)
            machines[index] = f"new{index}"
            network.start_ring_server(machines[index], machines, *options, size="512M")
            experiment.url = network.get_ring_url(machines)
            wait_for_ring(experiment)
        for path in Path(network.directory, machine).glob("pool*"):
            path.unlink()
    return experiment


SCHEDULES = {
    "host-network": inject_host_faults,
    "server-network": inject_server_faults,
    "replica-network": lambda network: inject_replica_faults(network, "--partitions=auto"),
    "partition-network": lambda network: inject_replica_faults(network, "--partitions=3"),
    "replica-replacement": replace_replicas,
}

if os.geteuid() != 0:
    print("skipped: network namespaces need root")
    sys.exit(77)
run_test(lambda network, _: SCHEDULES[sys.argv[3]](network).finish_run(), timeout=560)
