#!/usr/bin/env python3
"""After one power loss during `machine add`, the usual command must resume the pool (DUR1, MCH5).

The power fails when the target of a move has caught up, and the source has not been retired yet.
All three files are complete, but the primary's record names the log of neither backup.

With --control, the power fails after the command has ended.
"""
from harness.disk_ring import DiskRing
from harness.verdict import SetupError, exit_with_verdict, is_control_run
from harness.waiting import wait_or_fail

NEW_MACHINE_INDEX = 3
# A flush of one block then takes 40 ms, which makes the interval long enough for this script.
WRITE_RATE = 100_000


def find_bug():
    ring = DiskRing(pool_size="128M", disk_count=4, partition_count=4)
    ring.start_pool()
    ring.add_files(20, 5000)
    ring.start_server(NEW_MACHINE_INDEX)
    new_log = f"server{NEW_MACHINE_INDEX}"
    wait_or_fail(lambda: "listening on" in ring.read_log(new_log), 20, "the new server")
    for disk in ring.disks[:NEW_MACHINE_INDEX]:
        disk.send_command("set_write_rate", WRITE_RATE)
    command = ring.start_process("command", "machine", "add", ring.url,
                                 ring.addresses[NEW_MACHINE_INDEX])
    if not is_control_run():
        wait_or_fail(lambda: "is now backup" in ring.read_log(new_log), 60, "the catch-up", 0.001)
    elif command.wait(60) != 0:
        raise SetupError(ring.read_log("command"))
    ring.cut_power(list(ring.servers))
    command.kill()
    for disk in ring.disks:
        disk.send_command("set_write_rate", None)

    ring.start_servers()
    if not ring.wait_for_redundancy():
        lines = ring.run_command("status", ring.url).stdout.splitlines()
        print("\n".join(line for line in lines if "unassigned" in line or "warning" in line))
        return "a member has no primary 25 s after all servers have started with all their files"
    lost_count = ring.count_lost_files()
    return f"{lost_count} confirmed files are lost" if lost_count else None


exit_with_verdict(find_bug, 170)
