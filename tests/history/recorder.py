#!/usr/bin/env python3
"""Starts a cluster in private network and mount namespaces, runs clients and faults, and records
the history in OUTPUT.
"""
import argparse
import ctypes
import json
import mmap
import os
import random
import signal
import subprocess
import sys
import tarfile
import threading
import time
import urllib.request

import client
import workload
from workload import write_file

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("poolfs")
parser.add_argument("output")
for option, default in dict(
    pool="mapped",
    hosts=4,
    clients=4,
    seconds=40,
    seed=1,
    size="400M",
    lease=3,
    think=0.002,
    fill="",
    transport="dev",
    mkfs="",
    faults="kill,pause,long_pause,replace,term,kill_client",
    pause_seconds=0.0,
    fault_interval=1.0,
    fault_threads=2,
    reconnect_timeout=15,
    machines=3,
    spare_machines=0,  # The run adds these to the pool, and removes as many, again and again.
    previous="",  # The binary of the previous release, from which the run upgrades.
    storage="memory",  # With "durable", tests/durability/on-disk has put a disk at /dev/shm.
    owners=0,
    observers=0,
    catalogs=0,
    catalog_size=1500,
    slot_writers=0,
    **workload.DEFAULTS,
).items():
    parser.add_argument("--" + option.replace("_", "-"), default=default, type=type(default))
options = parser.parse_args()
if "RECORD_NAMESPACE" not in os.environ:
    namespace = f"record-{os.getpid()}"
    subprocess.run(["ip", "netns", "add", namespace], check=True)
    try:
        sys.exit(
            subprocess.run(
                [
                    "nsenter",
                    f"--net=/run/netns/{namespace}",
                    "unshare",
                    "-m",
                    sys.executable,
                    *sys.argv,
                ],
                env={**os.environ, "RECORD_NAMESPACE": namespace},
            ).returncode
        )
    finally:
        subprocess.run(["ip", "netns", "delete", namespace])

POOLFS, OUTPUT, WORK = options.poolfs, os.path.abspath(options.output), "/dev/shm/record-work"
# The ports are in the run's own network namespace.
SERVER_PORT, HTTP_PORT, METRICS_PORT, HOST_GROUP, SERVER_GROUP = 25000, 25200, 25400, 52000, 53000
generator = random.Random(options.seed)
# Of the hosts and servers that do not run POOLFS. Host 0 has no fault, and so is never replaced.
binaries = {
    name: options.previous
    for name in [f"host{index}" for index in range(1, options.hosts)]
    + [f"server{index}" for index in range(options.machines)]
    if options.previous
}
processes, hosts, servers, clients, busy, mutex = [], {}, {}, {}, set(), threading.Lock()


def run_command(*command, check=True, timeout=60):
    result = subprocess.run(
        [str(word) for word in command], capture_output=True, text=True, timeout=timeout
    )
    if check and result.returncode:
        raise RuntimeError(f"{command}: {result.stdout} {result.stderr}")
    return result


def start_process(name, command, group=None):
    with open(f"{OUTPUT}/{name}.log", "a") as log:
        print(f"--- start at {time.monotonic():.3f}", file=log, flush=True)
        process = subprocess.Popen(
            [str(word) for word in command],
            stdout=log,
            stderr=log,
            stdin=subprocess.DEVNULL,
            group=group,
        )
    process.name, process.is_stopped = name, False
    processes.append(process)
    return process


def stop_process(process, signal_number=signal.SIGKILL):
    process.is_stopped = process.is_stopped or process.poll() is None
    process.send_signal(signal_number)
    process.wait(40)


def record_event(**event):
    with open(f"{OUTPUT}/events.jsonl", "a") as log:
        log.write(json.dumps(event) + "\n")


def adopt_group(index):
    """Each daemon has its own GID, for packet filters. FUSE admits only that GID, so the calling
    thread takes it (setresgid).
    """
    ctypes.CDLL(None).syscall(119, *[HOST_GROUP + index] * 3)


def get_device(index):
    adopt_group(index)
    try:
        return os.stat(f"{mounts[index]}/base").st_dev
    except OSError:
        return None


def start_host(index, is_replacement=False):
    old_device = get_device(index) if is_replacement else None
    command = [
        binaries.get(f"host{index}", POOLFS),
        "mount",
        url,
        mounts[index],
        "--foreground",
        "--http-listen",
        f"127.0.0.1:{HTTP_PORT + index}",
        "--metrics-listen",
        f"127.0.0.1:{METRICS_PORT + index}",
        "--fuse-transport",
        options.transport if options.transport != "both" else ["dev", "uring", "uring"][index % 3],
    ]
    if options.pool != "mapped":
        command += [
            *token,
            "--presume-lookups",
            "no" if index % 4 == 3 else "yes",
            "--reconnect-timeout",
            f"{options.reconnect_timeout}s",
            "--content-cache",
            "32M",
        ]
    command += ["--allow-other"] * (index % 4 == 1) + [
        "--replace",
        "--replace-timeout",
        "5s",
    ] * is_replacement
    for _ in range(20):
        process, deadline = (
            start_process(f"host{index}", command, HOST_GROUP + index),
            time.monotonic() + 30,
        )
        while process.poll() is None and time.monotonic() < deadline:
            if get_device(index) not in (None, old_device):
                hosts[index] = process
                return True
            time.sleep(0.03)
        process.is_stopped = process.returncode == 1
        if is_replacement:
            return False
        time.sleep(0.5)
    raise RuntimeError(f"host {index} did not mount")


def get_server_address(index):
    return f"127.0.0.1:{SERVER_PORT + 20 * index}"


def start_server(index):
    address = get_server_address(index)
    arguments = ["--listen", address]
    if options.pool == "replicated":
        arguments = ["--machines", ",".join(addresses), "--this-machine", address, *mkfs_options]
    binary = binaries.get(f"server{index}", POOLFS)
    servers[index] = start_process(
        f"server{index}",
        [binary, "serve", f"{WORK}/pool{index}", "--threads", 2, *token, *arguments],
        SERVER_GROUP + index,
    )


def pause_process(process, seconds):
    process.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    process.send_signal(signal.SIGCONT)


def filter_packets(table, rules, seconds):
    run_command(
        "nft",
        f"add table inet {table}; add chain inet {table} out {{ type filter hook output priority 0;"
        " }; "
        + "; ".join(f"add rule inet {table} out {rule}" for rule in rules),
    )
    time.sleep(seconds)
    run_command("nft", f"delete table inet {table}")


def fence_host(index):
    result = run_command(POOLFS, "status", url, "--json", *token, check=False)
    for host in json.loads(result.stdout)["hosts"] if not result.returncode else []:
        if hosts[index].pid in (host.get("pid"), host.get("process_id")):
            return run_command(POOLFS, "fence", url, host["index"], *token, check=False).returncode


def advance_generation(index):
    flags[client.GENERATION_OFFSET + index] = (flags[client.GENERATION_OFFSET + index] + 1) % 256


def check_export():
    """Each published file of an export is one complete version. Returns the number of those
    files.
    """
    archive = f"{WORK}/export{threading.get_ident()}.tar"
    with open(archive, "wb") as output:
        status = subprocess.run(
            [POOLFS, "export", url, *token], stdout=output, stderr=subprocess.DEVNULL, timeout=60
        ).returncode
    if status not in (0, 1):
        record_event(problem="export has crashed")
    try:
        return check_archive(archive)
    except tarfile.ReadError:
        if status == 0:
            record_event(problem="a truncated export has exit status 0")
        return "truncated export"


def check_archive(archive):
    names, file_count = {name for group in groups for name in client.get_group_paths(group)}, 0
    with tarfile.open(archive) as stream:
        for member in stream:
            if member.isfile() and os.path.normpath(member.name) in names:
                file_count += 1
                if (
                    identifier := client.decode_content(stream.extractfile(member).read())
                ).startswith("CORRUPT"):
                    record_event(problem=f"export of {member.name}: {identifier}")
    os.unlink(archive)
    return file_count


def inject_fault(kind, index):
    short, long = generator.uniform(0.05, options.lease * 0.3), options.lease * generator.uniform(
        1.1, 2
    )
    short, long = options.pause_seconds or short, options.pause_seconds or long
    to_servers = f"meta skgid {HOST_GROUP + index} tcp dport {SERVER_PORT}-{SERVER_PORT + 199}"
    if kind in ("kill", "term", "pause_kill"):
        if kind == "pause_kill":
            hosts[index].send_signal(signal.SIGSTOP)
            time.sleep(generator.choice([short, long]))
        flags[2 + index] = 1
        advance_generation(index)
        stop_process(hosts[index], signal.SIGTERM if kind == "term" else signal.SIGKILL)
        time.sleep(generator.choice([0.1, 0.1, 1]))
        start_host(index)
        advance_generation(index)
    elif kind in ("pause", "long_pause"):
        pause_process(hosts[index], short if kind == "pause" else long)
    elif kind == "stutter":
        for _ in range(30):
            pause_process(hosts[index], generator.uniform(0.002, 0.06))
            time.sleep(generator.uniform(0.001, 0.01))
    elif kind == "replace":
        old = hosts[index]
        flags[1] += 1
        advance_generation(index)
        is_replaced = start_host(index, True)
        advance_generation(index)
        flags[1] -= 1
        old.may_exit = is_replaced
        return is_replaced
    elif kind == "fence":
        return fence_host(index)
    elif kind in ("cut", "long_cut"):
        rules = [to_servers + " drop"]
        if generator.random() < 0.5:
            ports = [
                line.split()[3].split(":")[1]
                for line in run_command(
                    "ss", "-Htnp", f"dport < :{SERVER_PORT + 200}"
                ).stdout.splitlines()
                if f"pid={hosts[index].pid}," in line
            ]
            rules = (
                [f"tcp dport {{ {','.join(ports)} }} drop", to_servers + " tcp flags syn drop"]
                if ports
                else rules
            )
        filter_packets(f"host{index}", rules, short if kind == "cut" else long)
    elif kind == "reset":
        for _ in range(5):
            filter_packets(f"host{index}", [to_servers + " reject with tcp reset"], 0.005)
            time.sleep(0.05)
    elif kind == "kill_client":
        with mutex:
            client_id = generator.choice(
                [
                    key
                    for key, entry in clients.items()
                    if entry[2] not in ("fill", "owner", "slots")
                ]
            )
            process, host, role = clients.pop(client_id)
            start_client(host, role)
        if generator.random() < 0.5:
            process.send_signal(signal.SIGSTOP)
            time.sleep(short)
        stop_process(process)
        return client_id
    elif kind in ("server_kill", "server_term", "server_lose"):
        stop_process(servers[index], signal.SIGTERM if kind == "server_term" else signal.SIGKILL)
        for name in os.listdir(WORK) if kind == "server_lose" else []:
            if name.startswith(f"pool{index}"):
                os.unlink(f"{WORK}/{name}")
        time.sleep(generator.choice([0, short, short, long]))
        start_server(index)
    elif kind == "server_upgrade":
        stop_process(servers[index], signal.SIGTERM)
        start_server(index)
        run_command(POOLFS, "status", url, "--wait-redundant", "--timeout", "50s", *token)
    elif kind == "server_overlap":  # Further failures before the catch-up, with no file lost.
        steps = []
        for _ in range(generator.randint(3, 6)):
            index = generator.randrange(len(servers))
            signal_number = (
                generator.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM])
                if servers[index].poll() is None
                else None
            )
            stop_process(servers[index], signal_number) if signal_number else start_server(index)
            steps.append([round(time.monotonic(), 3), index, signal_number])
            time.sleep(generator.choice([0, 0.02, 0.1, 0.5, 1]))
        for index in generator.sample(list(servers), len(servers)):
            if servers[index].poll() is not None:
                start_server(index)
                time.sleep(generator.choice([0, 0.1, 1]))
        return steps
    elif kind == "server_pause":
        pause_process(servers[index], generator.choice([short, short, long]))
    elif kind == "server_cut":
        ports = f"{SERVER_PORT + 20 * index}-{SERVER_PORT + 20 * index + 19}"
        rules = [
            f"tcp dport {ports} drop",
            f"tcp sport {ports} drop",
            f"meta skgid {SERVER_GROUP + index} drop",
        ]
        between_servers = [
            f"meta skgid {SERVER_GROUP}-{SERVER_GROUP + 9} tcp dport {ports} drop",
            f"meta skgid {SERVER_GROUP + index} tcp dport {SERVER_PORT}-{SERVER_PORT + 199} drop",
        ]
        rules = generator.choice(
            [rules, rules[1:], between_servers]
            if options.pool == "replicated"
            else [rules, rules[1:]]
        )
        filter_packets(f"server{index}", rules, generator.choice([short, long]))
        return rules
    elif kind == "signal":
        for _ in range(300):
            for process, _, _ in list(clients.values()):
                process.send_signal(signal.SIGUSR1)
            time.sleep(0.003)
    elif kind == "export":
        return check_export()
    elif kind == "fsck":
        result = run_command(
            POOLFS, "fsck", url, *token, *generator.choice([[], ["--repair"]]), check=False
        )
        return [result.returncode, (result.stdout + result.stderr)[-600:]]
    elif kind == "prune":
        adopt_group(index)
        return run_command(
            POOLFS, "prune", f"{mounts[index]}/budget", "--max-size", "4M", check=False
        ).returncode
    else:
        raise ValueError(kind)


def wait_for_servers():
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        result = run_command(POOLFS, "status", url, "--json", *token, check=False)
        if not result.returncode and (
            options.pool != "replicated"
            or all(member["is_redundant"] for member in json.loads(result.stdout)["members"])
        ):
            return
        time.sleep(0.1)
    raise RuntimeError(f"servers are not ready after 60 s: {result.stdout} {result.stderr}")


def run_fault(kind, index):
    """Returns the fault's event, or None if its target has another fault."""
    is_server = kind.startswith("server")
    key = "server" if is_server else index
    with mutex:
        if key in busy:
            return None
        busy.add(key)
    start, result = time.monotonic(), None
    try:
        if not is_server and kind.startswith("long"):
            flags[2 + index] = 2
        result = inject_fault(kind, index)
        if is_server:
            time.sleep(0.5 * (options.pool == "replicated"))
            wait_for_servers()
    except Exception as exception:
        record_event(problem=f"{kind} {index} at {start}: {exception!r}")
    if not is_server:
        flags[2 + index] = 0
    event = dict(fault=kind, index=index, start=start, end=time.monotonic(), result=result)
    record_event(**event)
    busy.discard(key)
    return event


def inject_faults(end, procedures):
    while options.faults and (
        time.monotonic() < end or any(thread.is_alive() for thread in procedures)
    ):
        time.sleep(generator.uniform(0, 2 * options.fault_interval))
        kind = generator.choice(options.faults.split(","))
        if kind.startswith("server"):
            run_fault(kind, generator.randrange(len(servers)))
        else:
            run_fault(kind, generator.randrange(1, options.hosts))


def repeat_until(is_done, description, timeout=60):
    deadline = time.monotonic() + timeout
    while not is_done():
        if time.monotonic() > deadline:
            raise RuntimeError(f"{description} has not succeeded in {timeout} s")
        time.sleep(0.02)


def install_release(binary):
    for index in range(options.machines):
        binaries[f"server{index}"] = binary
        repeat_until(lambda: run_fault("server_upgrade", index), f"the restart of server {index}")
    for index in range(1, options.hosts):
        binaries[f"host{index}"] = binary
        repeat_until(
            lambda: (run_fault("replace", index) or {}).get("result"),
            f"the replacement of host {index}",
        )


def upgrade_pool():
    """Follows docs/operations/upgrades.md: an upgrade, a rollback, and an upgrade with its
    activation."""

    def activate_level():
        return run_command(POOLFS, "upgrade", url, "--activate", *token, check=False)

    def has_expected_storage():
        result = run_command(POOLFS, "status", url, "--json", *token, check=False)
        return json.loads(result.stdout or "{}").get("storage") == options.storage

    repeat_until(has_expected_storage, f"a status with the storage {options.storage}")
    install_release(POOLFS)
    install_release(options.previous)
    assert activate_level().returncode == 1, "the activation ignores the previous release"
    install_release(POOLFS)
    repeat_until(lambda: "raised the active level" in activate_level().stdout, "the activation")
    repeat_until(
        lambda: "active level is"
        in run_command(options.previous, "status", url, *token, check=False).stderr,
        "the refusal by the previous release",
    )


def change_machines():
    """Repeats each command until it succeeds, since a fault can make it refuse. Kills some."""

    def run_change(action, indices):
        command = [POOLFS, "machine", action, url, *map(get_server_address, indices), *token]
        process = start_process("machine", command)
        try:
            process.is_stopped = True
            return process.wait(generator.choice([generator.uniform(0, 2), 60])) == 0
        except subprocess.TimeoutExpired:
            stop_process(process)
            return False

    spare_indices = list(servers)[options.machines:]
    while time.monotonic() < end:
        repeat_until(lambda: run_change("add", spare_indices), f"the addition of {spare_indices}")
        spare_indices = generator.sample(list(servers), options.spare_machines)
        repeat_until(lambda: run_change("remove", spare_indices), f"the removal of {spare_indices}")


def start_procedure(procedure):
    def run_procedure():
        try:
            procedure()
            record_event(procedure=procedure.__name__, end=time.monotonic())
        except Exception as exception:
            record_event(problem=f"{procedure.__name__}: {exception!r}")

    thread = threading.Thread(target=run_procedure, daemon=True)
    thread.start()
    return thread


def start_client(host, role):
    client_id = next(client_ids)
    command = [POOLFS, "run", "--"] * (role == "run") + [
        sys.executable,
        "-B",
        client.__file__,
        f"{OUTPUT}/config.json",
        client_id,
        host,
        role,
    ]
    clients[client_id] = start_process("clients", command, HOST_GROUP + host), host, role
    return clients[client_id][0]


os.umask(0o022)
signal.signal(
    signal.SIGUSR1, signal.SIG_IGN
)  # A client inherits this until it has installed its handler.
os.makedirs(OUTPUT)
run_command("ip", "link", "set", "lo", "up")
for directory in ["/var/lib"] + ["/dev/shm"] * (options.storage == "memory"):
    run_command("mount", "-t", "tmpfs", "record", directory)
mounts, client_ids = [f"{WORK}/mount{index}" for index in range(options.hosts)], iter(
    range(1, 10**5)
)
for mount in mounts:
    # While a host is unmounted, these links give ELOOP, which cannot be mistaken for a missing
    # name.
    os.makedirs(mount)
    for name in (
        "hot",
        "other",
        "base",
        "tree",
        "budget",
        "files",
        "nest",
        "fill",
        "private",
        "catalog",
    ):
        os.symlink(name, f"{mount}/{name}")
groups = options.groups.split(",")
workload.create_base_files(f"{WORK}/image", groups, options.file_count)
write_file(f"{WORK}/token", os.urandom(16).hex().encode())
os.chmod(f"{WORK}/token", 0o600)
write_file(f"{WORK}/flags", bytes(4096))
flags = mmap.mmap(os.open(f"{WORK}/flags", os.O_RDWR), 0)
token = [] if options.pool == "mapped" else ["--token-file", f"{WORK}/token"]
mkfs_options = [
    "--size",
    options.size,
    "--base",
    f"{WORK}/image",
    "--lease",
    f"{options.lease}s",
    "--max-hosts",
    options.hosts + 8,
    *options.mkfs.split(),
]
server_count = {"mapped": 0, "tcp": 1}.get(options.pool, options.machines)
addresses = [get_server_address(index) for index in range(server_count)]
url = (
    "tcp://" + ("+" if options.pool == "replicated" else ",").join(addresses)
    if addresses
    else f"{WORK}/pool0"
)
signal.signal(signal.SIGALRM, lambda *_: sys.exit("recorder timeout"))
signal.alarm(options.seconds + 150)
try:
    if options.pool == "partitioned":
        run_command(POOLFS, "mkfs", f"{WORK}/pool", "--partitions", server_count, *mkfs_options)
        os.rename(f"{WORK}/pool", f"{WORK}/pool0")
    elif options.pool != "replicated":
        run_command(POOLFS, "mkfs", f"{WORK}/pool0", *mkfs_options)
    for index in range(server_count):
        start_server(index)
    wait_for_servers()
    for index in range(options.spare_machines):
        start_server(server_count + index)
    for index in range(options.hosts):
        start_host(index)
    root = mounts[0]
    adopt_group(0)
    workload.create_files(POOLFS, root, groups, options.file_count, options.budget)
    end = time.monotonic() + options.seconds
    config = {
        **vars(options),
        "output": OUTPUT,
        "mounts": mounts,
        "groups": groups,
        "flags": f"{WORK}/flags",
        "http_port": HTTP_PORT,
        "deadline": end + 90,
        "weights": workload.parse_weights(options.weights),
    }
    write_file(f"{OUTPUT}/config.json", json.dumps(config).encode())
    for _ in range(options.owners):  # Observers rely on these having the first client IDs.
        start_client(0, "owner")
    for _ in range(options.catalogs):
        start_client(0, "catalog")
    for host in range(options.hosts):
        for index in range(options.clients):
            start_client(host, {2: "run", 3: "roam"}.get(index, "mount"))
        for _ in range(options.slot_writers if host == 0 else min(options.slot_writers, 1)):
            start_client(host, "slots")
        for _ in range(options.observers):
            start_client(host, "observer")
    if options.fill:
        start_client(0, "fill")
    procedures = [start_procedure(upgrade_pool)] if options.previous else []
    procedures += [start_procedure(change_machines)] if options.spare_machines else []
    threads = [
        threading.Thread(target=inject_faults, args=(end - 3, procedures), daemon=True)
        for _ in range(options.fault_threads)
    ]
    for thread in threads:
        thread.start()
    time.sleep(max(0, end - time.monotonic()))
    for thread in procedures + threads:
        thread.join()
    time.sleep(1)
    flags[0] = 1
    deadline = time.monotonic() + 30
    for client_id, (process, host, role) in list(clients.items()):
        try:
            process.wait(max(0.1, deadline - time.monotonic()))
        except subprocess.TimeoutExpired:
            record_event(
                problem=f"client {client_id} of host {host} hangs: "
                + open(f"/proc/{process.pid}/stack").read()
            )
            if not os.path.exists(f"{OUTPUT}/stacks{host}"):
                write_file(
                    f"{OUTPUT}/stacks{host}",
                    run_command(
                        "gdb",
                        "-batch",
                        "-p",
                        hosts[host].pid,
                        "-ex",
                        "thread apply all bt",
                        check=False,
                    ).stdout.encode(),
                )
    start_client(0, "audit").wait(60)
    for index in range(options.hosts):
        write_file(
            f"{OUTPUT}/metrics{index}",
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://127.0.0.1:{METRICS_PORT + index}/metrics", timeout=10)
            .read(),
        )
    if (
        options.clients > 2
        and "names" in options.weights
        and not any(
            'call="open",route="channel"' in open(f"{OUTPUT}/metrics{index}").read()
            for index in range(options.hosts)
        )
    ):
        record_event(problem="poolfs run has served no open")
    write_file(
        f"{OUTPUT}/status",
        run_command(POOLFS, "status", url, "--json", *token, check=False).stdout.encode(),
    )
    for process in hosts.values():
        stop_process(process, signal.SIGTERM)
    result = run_command(POOLFS, "fsck", url, *token, check=False)
    if result.returncode:
        record_event(
            problem=(
                f"fsck exit status {result.returncode}:"
                f" {result.stdout[-1500:]} {result.stderr[-1500:]}"
            )
        )
    record_event(is_complete=True)
finally:
    for process in processes:
        if process.poll() not in (None, 0) and not (
            process.is_stopped and process.returncode in (-9, -15, 1)
        ):
            record_event(problem=f"{process.name} exited with {process.returncode}")
    for process in processes:
        process.kill()
