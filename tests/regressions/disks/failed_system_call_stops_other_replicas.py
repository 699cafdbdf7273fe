#!/usr/bin/env python3
"""A system call that fails for one replica's files must not keep the machine's other replica out.

For each system call and each of EIO and ENOSPC, strace fails every such call on the files of `pool`
from the start of the server to its stop. The server must keep running, and `pool.1` must catch up.
Afterwards `pool` must catch up too. With --control, no call fails.
"""
import json
import subprocess

from harness.disk_ring import DiskRing
from harness.verdict import SetupError, exit_with_verdict, is_control_run
from harness.waiting import wait_until

MACHINE_INDEX = 1
FILE_NAMES = ("pool", ".pool.log", ".pool.sums", ".pool.start", ".pool.start2")
SYSTEM_CALLS = ("openat", "pread64", "pwrite64", "ftruncate", "fdatasync", "fsync", "unlink")


def has_other_replica(ring):
    status = json.loads(ring.run_command("status", "--json", ring.url).stdout or "{}")
    return "hosts" in status and status["members"][MACHINE_INDEX - 1]["is_redundant"]


def restart_with_fault(ring, system_call, error_name):
    ring.servers[MACHINE_INDEX].terminate()
    ring.servers[MACHINE_INDEX].wait()
    ring.command_prefix = [] if is_control_run() else [
        "strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", f"--trace={system_call}",
        f"--inject={system_call}:error={error_name}",
        *(f"--trace-path={ring.get_path(MACHINE_INDEX, name)}" for name in FILE_NAMES)]
    ring.start_server(MACHINE_INDEX)
    ring.command_prefix = []
    server = ring.servers[MACHINE_INDEX]
    is_back = wait_until(lambda: server.poll() is not None or has_other_replica(ring), 25, 0.1)
    if not is_back or server.poll() is not None:
        cause = ring.read_log(f"server{MACHINE_INDEX}").splitlines()[-1]
        return f"with {error_name} from {system_call}, the other replica stays out: {cause}"
    return None


def find_bug():
    subprocess.run(["strace", "--version"], check=True, capture_output=True)
    ring = DiskRing()
    ring.start_pool()
    ring.add_files(20, 20_000)
    for system_call in SYSTEM_CALLS:
        for error_name in ("EIO", "ENOSPC"):
            if failure := restart_with_fault(ring, system_call, error_name):
                return failure
    if not is_control_run() and "No space left" not in ring.read_log(f"server{MACHINE_INDEX}"):
        raise SetupError("strace has failed no call")
    ring.servers[MACHINE_INDEX].terminate()
    ring.servers[MACHINE_INDEX].wait()
    ring.start_server(MACHINE_INDEX)
    if not ring.wait_for_redundancy():
        return "the replica stays out after the faults"
    lost_count = ring.count_lost_files()
    return f"{lost_count} confirmed files are lost" if lost_count else None


exit_with_verdict(find_bug, 250)
