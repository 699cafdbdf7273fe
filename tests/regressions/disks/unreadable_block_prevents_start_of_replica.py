#!/usr/bin/env python3
"""One unreadable block beside a replica's file data must not keep its machine out of the pool.

The block gives EIO until it is written, like a pending sector. It is, in turn, an unused block of
the log, a block of the sums file, and the first page of the image. The partner is intact and
serving, so the usual command must restore redundancy (REP3, REP13, DUR4, DUR6).

With --control, every block is readable.
"""
from harness.disk_ring import BLOCK_SIZE, DiskRing
from harness.verdict import SetupError, exit_with_verdict, is_control_run
from harness.waiting import wait_until

MACHINE_INDEX = 1
# The workload writes less than 4 MiB, so no group is at that offset of the log.
DAMAGED_BLOCKS = [(".pool.log", 24 << 20), (".pool.sums", 2 * BLOCK_SIZE), ("pool", 0)]


def restart_with_unreadable_block(ring, name, offset):
    """Returns a description of the failure, or None."""
    disk = ring.disks[MACHINE_INDEX]
    if name == ".pool.log":
        ring.cut_power([MACHINE_INDEX])
    else:
        ring.servers[MACHINE_INDEX].terminate()
        ring.servers[MACHINE_INDEX].wait()
    if not is_control_run():
        ring.make_block_unreadable(MACHINE_INDEX, name, offset)
    ring.start_server(MACHINE_INDEX)
    server = ring.servers[MACHINE_INDEX]
    wait_until(lambda: server.poll() is not None or ring.is_redundant(), 25, 0.1)
    if server.poll() is None and ring.is_redundant():
        return None
    status = server.poll()
    print(f"{name}: status {status}: {ring.read_log(f'server{MACHINE_INDEX}').splitlines()[-1]}")
    server.kill()
    server.wait()
    disk.send_command("set_unreadable_offset", None)
    ring.start_server(MACHINE_INDEX)
    if not ring.wait_for_redundancy():
        raise SetupError("the pool is not redundant although the block is readable again")
    outcome = "never catches up" if status is None else (
        f"is killed by signal {-status}" if status < 0 else f"exits with {status}")
    return f"with an unreadable block in {name}, the server {outcome}"


def find_bug():
    ring = DiskRing()
    ring.start_pool()
    ring.add_files(20, 20_000)
    failures = [restart_with_unreadable_block(ring, *block) for block in DAMAGED_BLOCKS]
    if lost_count := ring.count_lost_files():
        failures.append(f"{lost_count} confirmed files are lost")
    return [failure for failure in failures if failure]


exit_with_verdict(find_bug, 150)
