#!/usr/bin/env python3
"""`promote --force` discards the changes of a server that is running, but still reads its first
files.

The command is to refuse with "is running but does not answer, and its file may be later". But a
server of `--machines` opens each replica's port only once it has read the earlier files, so the
later ports refuse connections. The command takes those replicas for stopped, and promotes their
older partners.

cache1 stops, a mount writes files, and the others stop. All start again with their files. A start
takes minutes in a large pool, so the script pauses cache0 once its first port is open.

With --control, cache0 finishes its start before the command.
"""
import signal

from harness.verdict import SetupError
from harness.waiting import wait_or_fail
from harness.named_machines import list_bad_files, run_test, write_files

MACHINES = ["cache0", "cache1", "cache2"]
NAMES = [f"entry{index}" for index in range(60)]


def has_mapped(process, file_name):
    with open(f"/proc/{process.pid}/maps") as file:
        return f"/{file_name}\n" in file.read()


def test(machines, is_control):
    url = machines.start_ring(MACHINES)
    mount_point = machines.mount_pool("writer", url)
    machines.run_local_command("cache", "create", f"{mount_point}/cache")
    machines.stop_server("cache1")
    write_files(f"{mount_point}/cache", NAMES)
    machines.unmount_pool("writer")
    for node in ("cache0", "cache2"):
        machines.stop_server(node)

    for _ in range(5):
        machines.start_ring_server("cache0", MACHINES)
        server = machines.servers["cache0"]
        wait_or_fail(lambda: has_mapped(server, ".pool.sums"), 20, "the first file", interval=0.001)
        server.send_signal(signal.SIGSTOP)
        if not has_mapped(server, ".pool.2.sums"):
            break
        machines.stop_server("cache0", signal.SIGKILL)
    else:
        raise SetupError("each pause came too late")
    if is_control:
        server.send_signal(signal.SIGCONT)
    for node in ("cache1", "cache2"):
        machines.start_waiting_server(node, MACHINES)
    if is_control:
        machines.require_redundancy(url)
    result = machines.run_command("operator", "promote", url, "--force", timeout=80)
    print(result.stdout + result.stderr)
    server.send_signal(signal.SIGCONT)
    machines.is_redundant_within(url, 30)

    mount_point = machines.try_mount("reader", url)
    if mount_point is None:
        return "an older file was promoted, and a mount fails: " + machines.read_log("reader", 1)
    if errors := list_bad_files(f"{mount_point}/cache", NAMES):
        return f"{len(errors)} of {len(NAMES)} confirmed files are lost: {errors[:3]}"
    return None


run_test(test, size="600M")
