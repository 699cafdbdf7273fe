#!/usr/bin/env python3
"""Runs the plan on standard input, as one machine of a farm. Every machine gets the same plan.

The first host machine prints the results, and appends those of each load to results.jsonl.
Daemons keep running after a plan, and a later plan can name them. README.md lists the steps.
"""

import argparse
import contextlib
import http.client
import json
import os
import resource
import shlex
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import daemons
import partition_probe
import report_plan
from daemons import run_command, start_daemon
from rendezvous import Rendezvous, sleep_until, wait_until

RENDEZVOUS_PORT, CLOCK_PORT, FIRST_SERVER_PORT, FIRST_HTTP_PORT = 6900, 6901, 7000, 9000
PORTS_PER_SLOT = 200
RECORDER = Path(__file__).resolve().parents[2] / "tests/history/machine_recorder.py"
Arguments = argparse.Namespace


def allocate_slot(entries: dict[str, Any], name: str) -> int:
    if name in entries:
        raise ValueError(f"{name} is already running")
    return min(set(range(len(entries) + 1)) - {entry["slot"] for entry in entries.values()})


class Machine:
    def __init__(self, options: Arguments) -> None:
        self.options, self.address = options, options.address
        self.hosts: list[str] = [self.address] if options.alone else options.hosts
        self.is_host = self.address in options.hosts
        self.host_index = self.hosts.index(self.address) if self.is_host else -1
        self.token = ["--token-file", options.token_file]
        self.state_path = options.work_directory / "state.json"
        self.state = (json.loads(self.state_path.read_text()) if self.state_path.exists()
                      else {"systems": {}, "groups": {}})
        self.systems, self.groups = self.state["systems"], self.state["groups"]
        self.peers = Rendezvous(self.address, self.hosts, [] if options.alone else options.servers,
                                RENDEZVOUS_PORT)

    def print_result(self, text: str) -> None:
        if self.peers.is_coordinator:
            print(time.strftime("%T"), text, flush=True)

    def get_log_path(self, name: str) -> Path:
        return Path(self.options.output_directory, f"{name}.log")

    @contextlib.contextmanager
    def mount_temporarily(self, system: dict[str, Any]) -> Iterator[Path]:
        mount_point = self.options.work_directory / "setup-mount"
        mount_point.mkdir(exist_ok=True)
        pid = start_daemon(self.get_log_path("setup-mount"), system["binary"], "mount",
                           system["url"], mount_point, "--foreground", *self.token)
        try:
            wait_until(mount_point.is_mount, 60, f"a mount of {system['url']}")
            yield mount_point
        finally:
            daemons.stop_daemons([pid])

    def create_members(self, step: Arguments, servers: list[str], directory: Path) -> None:
        """The coordinator formats all members of a pool with one copy, and sends them."""
        packed_files = {}
        if self.peers.is_coordinator:
            paths = [directory / f"new{index or ''}" for index in range(len(servers))]
            run_command(step.binary, "mkfs", paths[0], *step.extra,
                        "--servers" if step.kind == "stripes" else "--partitions", len(servers))
            for index in range(1, len(servers)) if step.kind == "stripes" else []:
                run_command(step.binary, "mkfs", paths[index], "--member", index, "--of", paths[0])
            for server, path in zip(servers, paths):
                packed_files[server] = daemons.pack_file(path)
                path.unlink()
        if packed_file := self.peers.scatter_values(packed_files.get):
            daemons.unpack_file(packed_file, directory / "pool")

    def run_serve(self, step: Arguments) -> None:
        slot, servers = allocate_slot(self.systems, step.name), self.options.servers[:step.servers]
        port = FIRST_SERVER_PORT + PORTS_PER_SLOT * slot
        addresses = [f"{server}:{port}" for server in servers]
        directory = self.options.work_directory / step.name
        directory.mkdir(exist_ok=True)
        command = [step.binary, "serve", directory / "pool", *self.token]
        url = "tcp://" + ("+" if step.kind == "ring" else ",").join(addresses)
        if step.kind == "nginx":
            (directory / "nginx.conf").write_text(daemons.NGINX_CONFIGURATION % port)
            command = [step.binary, "-p", directory, "-c", "nginx.conf", "-e", "stderr"]
            url = ",".join(f"http://{address}" for address in addresses)
        elif step.kind == "ring":
            command += ["--machines", ",".join(addresses), "--this-machine",
                        f"{self.address}:{port}", *step.extra]
        else:
            self.create_members(step, servers, directory)
            command += ["--listen", f"0.0.0.0:{port}"]
        system = self.systems[step.name] = {"slot": slot, "kind": step.kind, "binary": step.binary,
                                            "url": url, "servers": servers, "pids": []}
        if self.address in servers:
            system["pids"] = [start_daemon(self.get_log_path(step.name), *command)]
            time.sleep(1)
            if not daemons.read_process_status(system["pids"][0]):
                raise RuntimeError(self.get_log_path(step.name).read_text()[-500:])
            if step.kind != "ring":
                wait_until(lambda: daemons.is_listening(port), 60, f"port {port}")
        if not self.peers.gather_values(None).keys() >= set(servers) and self.host_index == 0:
            raise RuntimeError(f"a server of {step.name} is missing; see its output")
        if self.host_index == 0 and step.kind != "nginx":
            self.run_wait(step)
            with self.mount_temporarily(system) as root:
                run_command(step.binary, "cache", "create", root / "cache", "--max-size", "100%")
                for name in ["probe", *(f"{sizes}/d{index}" for sizes in ("small", "medium")
                                        for index in range(4))]:
                    (root / "cache" / name).mkdir(parents=True)
                    run_command(step.binary, "pin", root / "cache" / name)

    def run_wait(self, step: Arguments) -> None:
        def is_redundant() -> bool:
            status = daemons.read_pool_status(self.systems[step.name], self.options.token_file)
            return status and all(member["is_redundant"] for member in status.get("members", []))

        if self.host_index == 0:
            wait_until(is_redundant, 150, f"all copies of {step.name}")

    def run_select(self, step: Arguments) -> None:
        group = self.groups[step.name]
        system = self.systems[group["system"]]
        partition_count = 0
        if self.host_index == 0:
            status = daemons.read_pool_status(system, self.options.token_file)
            partition_count = len(status["partitions"])
        partition_count = self.peers.scatter_values(lambda _: partition_count)
        if self.is_host:
            system["probe_paths"] = partition_probe.select_paths(
                group["ports"][0], f"/cache/probe/{self.host_index}", partition_count)

    def run_join(self, step: Arguments) -> None:
        system, slot = self.systems[step.system], allocate_slot(self.groups, step.name)
        count = len(range(self.host_index, step.hosts, len(self.hosts))) * self.is_host
        ports = [FIRST_HTTP_PORT + PORTS_PER_SLOT * slot + index for index in range(count)]
        mounts = [str(self.options.work_directory / f"mount{port}") for port in ports if step.mount]
        group = self.groups[step.name] = {"slot": slot, "system": step.system, "ports": ports,
                                          "mounts": mounts, "pids": []}
        if system["kind"] == "nginx":
            return
        start_time = self.peers.agree_on_time(0.5)
        sleep_until(start_time)
        for index, port in enumerate(ports):
            words = ["gateway", system["url"]]
            if mounts:
                os.makedirs(mounts[index], exist_ok=True)
                words = ["mount", system["url"], mounts[index], "--foreground"]
            group["pids"].append(start_daemon(
                self.get_log_path(step.name), system["binary"], *words, *self.token,
                f"--http-listen=127.0.0.1:{port}", *step.extra))

        def wait_for_host(index: int) -> float:
            def is_ready() -> bool:
                if not daemons.read_process_status(group["pids"][index]):
                    raise RuntimeError(self.get_log_path(step.name).read_text()[-500:])
                with contextlib.suppress(OSError):
                    connection = http.client.HTTPConnection("127.0.0.1", ports[index], timeout=120)
                    connection.request("HEAD", "/cache/probe/absent")
                    return connection.getresponse().status == 404 and (
                        not mounts or os.path.ismount(mounts[index]))
                return False

            wait_until(is_ready, 120, f"host {index} of {step.name}")
            return time.time() - start_time

        with ThreadPoolExecutor(count + 1) as executor:
            self.print_times(f"join {step.name}", list(executor.map(wait_for_host, range(count))))

    def print_times(self, label: str, seconds: list[float]) -> None:
        if values := [value for row in self.peers.gather_values(seconds).values() for value in row]:
            self.print_result(f"{label}: {len(values)} hosts, " + ", ".join(
                f"{fraction:.0%} after {report_plan.get_quantile(values, fraction):.3f} s"
                for fraction in (0.5, 0.9, 0.99, 1)))

    def run_write(self, step: Arguments) -> None:
        start_time = self.peers.agree_on_time(1.5)

        def write_object(port: int) -> float:
            connection = http.client.HTTPConnection("127.0.0.1", port, timeout=120)
            connection.connect()
            sleep_until(start_time)
            connection.request("PUT", f"/cache/new-{start_time}/{self.host_index}-{port}.o",
                               os.urandom(3000))
            if (status := connection.getresponse().status) != 201:
                print(f"FAILED: the PUT through port {port} has status {status}", flush=True)
                return float("inf")
            return time.time() - start_time

        ports = self.groups[step.name]["ports"]
        with ThreadPoolExecutor(len(ports) + 1) as executor:
            self.print_times(f"write {step.name}", list(executor.map(write_object, ports)))

    def make_bench_command(self, step: Arguments) -> list[object]:
        group = self.groups[step.name]
        system = self.systems[group["system"]]
        targets = ([system["url"]] * len(group["ports"]) if system["kind"] == "nginx"
                   else [f"{mount}/cache" for mount in group["mounts"]] if step.mount
                   else [f"http://127.0.0.1:{port}/cache" for port in group["ports"]])
        return [self.options.poolfs, "bench", *targets, "--sizes", step.sizes, "--cache-name",
                step.sizes, f"--machine={self.host_index}/{len(self.hosts)}", *step.extra]

    def run_fill(self, step: Arguments) -> None:
        error = ""
        if self.is_host:
            result = run_command(*self.make_bench_command(step), "--setup-only", check=False)
            error = result.stderr[-200:] if result.returncode else ""
        self.print_errors(f"fill {step.name}", self.peers.gather_values(error))

    def print_errors(self, label: str, errors: dict[str, str]) -> None:
        if messages := [f"{address}: {error}" for address, error in errors.items() if error]:
            self.print_result(f"{label} FAILED on {len(messages)} machines: {messages[:2]}")

    def run_load(self, step: Arguments) -> None:
        group = self.groups[step.name]
        system = self.systems[group["system"]]
        is_probed = step.probe and self.host_index == 0
        status = daemons.read_pool_status(system, self.options.token_file) if is_probed else None
        start_time = self.peers.agree_on_time(step.setup_seconds)
        kill_count = len(range(self.host_index, step.kill_hosts, len(self.hosts))) * self.is_host
        healthy_count = len(group["ports"]) - kill_count
        pids = group["pids"][:healthy_count] if self.is_host else system["pids"]
        output_path = self.options.work_directory / "load.json"
        output_path.unlink(missing_ok=True)
        result: dict[str, Any] = {}
        with ThreadPoolExecutor(80) as executor:
            probes = [executor.submit(partition_probe.probe_partition, partition,
                                      group["ports"][partition % healthy_count],
                                      path, start_time, step.seconds)
                      for partition, path in enumerate(
                          system["probe_paths"] if step.probe and self.is_host else [])]
            if self.is_host:
                bench = executor.submit(
                    run_command, *self.make_bench_command(step), f"--start-at={start_time}",
                    f"--duration={step.seconds}s", f"--output={output_path}",
                    *(f"--faulty={healthy_count + index}" for index in range(kill_count)),
                    check=False)
            sleep_until(start_time)
            initial_usage = daemons.measure_usage(pids)
            threading.Timer(step.kill_at * bool(kill_count), daemons.signal_daemons,
                            [group["pids"][healthy_count:], signal.SIGKILL]).start()
            sleep_until(start_time + step.seconds)
            result["usage"] = {
                key: value - initial_usage.get(key, 0) * key.startswith(("cpu", "machine"))
                for key, value in daemons.measure_usage(pids).items()}
            result["samples"] = [sample for probe in probes for sample in probe.result()]
            if self.is_host and bench.result().returncode:
                result["error"] = bench.result().stderr[-200:]
        if output_path.exists():
            result["output"] = output_path.read_text()
        del group["ports"][healthy_count:]
        if results := self.peers.gather_values(result, server_timeout_seconds=5):
            self.report_load(step, start_time, results, status)

    def report_load(self, step: Arguments, start_time: float, results: dict[str, Any],
                    status: Any) -> None:
        self.print_errors(step.label, {host: entry.get("error") for host, entry in results.items()})
        paths = {self.options.work_directory / f"load-{host}.json": entry["output"]
                 for host, entry in results.items() if "output" in entry}
        if not paths:
            return
        for path, text in paths.items():
            path.write_text(text)
        report = json.loads(run_command(self.options.poolfs, "bench", "--merge", *paths, "--json",
                                        "--timeline", check=False).stdout)
        del report["directories"]
        servers = self.systems[self.groups[step.name]["system"]]["servers"]
        report.update(label=step.label, start_time=start_time,
                      hosts={host: results[host]["usage"] for host in self.hosts},
                      servers={name: results[name]["usage"] for name in servers if name in results})
        if status:
            report["probes"] = report_plan.summarize_probes(
                [sample for entry in results.values() for sample in entry["samples"]],
                [[replica["address"].rsplit(":", 1)[0] for replica in member["replicas"]]
                 for member in status["members"]],
                [server for server in servers if server not in results])
        with (self.options.output_directory / "results.jsonl").open("a") as file:
            print(json.dumps(report), file=file)
        self.print_result(report_plan.format_load(report))
        if status:
            self.print_result(report_plan.format_timeline(report))

    def run_record(self, step: Arguments) -> None:
        group = self.groups[step.name]
        command = [sys.executable, "-B", RECORDER]
        if self.host_index == 0:
            run_command(*command, "prepare", self.options.poolfs, group["mounts"][0])
        start_time = self.peers.agree_on_time(1)
        self.print_result(f"the record starts at {start_time}")
        if not self.is_host:  # A server can fail from now on, so it leaves the plan.
            sys.exit()
        self.peers.drop_servers()
        self.print_result(run_command(
            *command, "record", self.options.output_directory / "record", *group["mounts"],
            "--machine", self.host_index, "--http-port", group["ports"][0], "--clock",
            f"{self.hosts[0]}:{CLOCK_PORT}", "--end-at", start_time + step.seconds, *step.extra,
            timeout_seconds=step.seconds + 150).stdout)

    def run_fsck(self, step: Arguments) -> None:
        if self.host_index == 0:
            system = self.systems[step.name]
            result = run_command(system["binary"], "fsck", system["url"], *self.token, check=False)
            self.print_result(f"fsck has exit status {result.returncode}: "
                              f"{result.stdout[-800:]}{result.stderr[-800:]}")

    def run_leave(self, step: Arguments) -> None:
        group = self.groups.pop(step.name, {"pids": [], "mounts": []})
        daemons.stop_daemons(group["pids"])
        for mount in group["mounts"]:  # A killed daemon leaves its mount behind.
            run_command("umount", "--lazy", mount, check=False)

    def run_stop(self, step: Arguments) -> None:
        for name in [name for name, group in self.groups.items() if group["system"] == step.name]:
            self.run_leave(Arguments(name=name))
        self.peers.agree_on_time()
        daemons.stop_daemons(self.systems.pop(step.name, {}).get("pids", []), signal.SIGKILL)
        shutil.rmtree(self.options.work_directory / step.name, ignore_errors=True)

    def run_steps(self, steps: list[Arguments]) -> None:
        try:
            for step in steps:
                start_time = time.time()
                getattr(self, f"run_{step.verb}")(step)
                self.peers.agree_on_time()
                if step.verb in ("serve", "fill", "wait", "fsck"):
                    self.print_result(f"{step.verb} {step.name}: {time.time() - start_time:.0f} s")
        finally:
            self.state_path.write_text(json.dumps(self.state))


def parse_step(line: str) -> Arguments:
    parser = argparse.ArgumentParser(prog="step")
    verbs = parser.add_subparsers(dest="verb", required=True)
    steps = {verb: verbs.add_parser(verb, allow_abbrev=False) for verb in
             "serve wait select join write fill load record fsck leave stop".split()}
    for step in steps.values():
        step.add_argument("name")
    steps["serve"].add_argument("kind", choices=["ring", "partitions", "stripes", "nginx"])
    steps["serve"].add_argument("binary")
    steps["serve"].add_argument("--servers", type=int)
    steps["join"].add_argument("system")
    steps["join"].add_argument("--hosts", type=int, required=True)
    for verb in ("join", "fill", "load"):
        steps[verb].add_argument("--mount", action="store_true")
    for verb in ("fill", "load"):
        steps[verb].add_argument("--sizes", choices=["small", "medium"], default="medium")
    for verb in ("load", "record"):
        steps[verb].add_argument("--seconds", type=int, required=True)
    steps["load"].add_argument("label")
    steps["load"].add_argument("--setup-seconds", type=float, default=4)
    steps["load"].add_argument("--probe", action="store_true")
    steps["load"].add_argument("--kill-hosts", type=int, default=0)
    steps["load"].add_argument("--kill-at", type=float, default=0)
    arguments, extra = parser.parse_known_args(shlex.split(line))
    arguments.extra = extra
    return arguments


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", nargs="+", required=True, metavar="ADDRESS")
    parser.add_argument("--hosts", nargs="+", required=True, metavar="ADDRESS")
    parser.add_argument("--address", required=True, help="this machine's entry of those lists")
    parser.add_argument("--poolfs", required=True, help="the binary that generates the loads")
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--work-directory", type=Path, required=True, help="on a tmpfs")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--alone", action="store_true",
                        help="wait for no other machine, to restart one server of a ring")
    options = parser.parse_args()
    if options.address not in options.servers + options.hosts:
        parser.error(f"--address {options.address} is in neither --servers nor --hosts")
    steps = [parse_step(line) for line in sys.stdin if line.strip()]
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    try:
        Machine(options).run_steps(steps)
    except (OSError, RuntimeError, ValueError, subprocess.TimeoutExpired) as error:
        sys.exit(f"{options.address}: {error}")


if __name__ == "__main__":
    main()
