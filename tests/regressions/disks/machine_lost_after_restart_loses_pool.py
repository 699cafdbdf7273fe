#!/usr/bin/env python3
"""The loss of one machine shortly after a clean restart of all servers must lose no file (P6).

Each member has two equal and complete files at the restart. The resumption marks one of them as
incomplete until it has compared all chunks, although it copies nothing. If the machine of the other
file is lost meanwhile, `promote --force` and `fsck --accept --force` refuse the marked file.

With --control, the machine is lost after the pool has become redundant.
"""
import re
import signal
import time

from harness.disk_ring import DiskRing
from harness.verdict import SetupError, exit_with_verdict, is_control_run
from harness.waiting import wait_until

MAX_ATTEMPT_COUNT = 5


def find_joining_replica(ring):
    """Returns the machine index and the file name of a replica whose catch-up is running."""
    for index in ring.servers:
        roles = dict(re.findall(r"/(pool(?:\.1)?) is now (\w+)", ring.read_log(f"server{index}")))
        for name, role in roles.items():
            if role == "joining":
                return index, name
    return None


def stop_source_of_catch_up(ring):
    """Restarts the pool. Returns the stopped machine's index, or None if no catch-up was seen."""
    ring.stop_servers()
    ring.clear_server_logs()
    ring.start_servers()
    replica = wait_until(lambda: find_joining_replica(ring), 10, 0.001)
    if not replica:
        return None
    index, name = replica
    source_index = (index + (1 if name == "pool" else -1)) % 3
    ring.servers[source_index].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    if f"/{name} is now backup" not in ring.read_log(f"server{index}"):
        print(f"machine {source_index} is lost while {name} of machine {index} is compared")
        return source_index
    ring.servers[source_index].send_signal(signal.SIGCONT)
    return None


def find_bug():
    ring = DiskRing(pool_size="1500M", disk_size=1300 << 20)
    ring.start_pool()
    ring.add_files(30, 20_000)
    lost_index = None
    for _ in range(0 if is_control_run() else MAX_ATTEMPT_COUNT):
        if (lost_index := stop_source_of_catch_up(ring)) is not None:
            break
        if not ring.wait_for_redundancy():
            raise SetupError("the restarted pool is not redundant")
    if lost_index is None:
        ring.stop_servers()
        ring.start_pool()
        lost_index = 0
    ring.replace_machine(lost_index)
    ring.promote_if_needed()
    lost_count = ring.count_lost_files()
    if lost_count == 0:
        return None
    ring.unmount_pool()
    for index, server in ring.servers.items():
        server.terminate()
        server.wait()
        for name in ("pool", "pool.1") * (index != lost_index):
            result = ring.run_command("fsck", "--accept", "--force", ring.get_path(index, name))
            print(result.stdout + result.stderr, end="")
    return (f"{lost_count} of {len(ring.contents)} confirmed files are lost after the loss of one "
            "machine, and `promote --force` does not restore them")


exit_with_verdict(find_bug, 150)
