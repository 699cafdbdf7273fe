#!/usr/bin/env python3
"""`fsck --repair` must not remove a file of which a running replica has an intact copy (OPS4).

Machine 0 reboots with one damaged data block, and the operator starts `fsck --repair` before its
server has caught up. The command skips that replica, since it has no role yet. The durable catch-up
compares only the stored page sums, so the damage stays, and the replica becomes the primary again.
The command then reads the file from there, and removes it from both replicas.

With --control, the command starts after the pool has become redundant.
"""
from harness.disk_ring import DiskRing
from harness.verdict import SetupError, exit_with_verdict, is_control_run
from harness.waiting import wait_or_fail

DAMAGED_INDEX = 0
# The verification of the other replicas then outlasts the catch-up, as it does in any large pool.
READ_RATE = 60_000_000


def find_bug():
    ring = DiskRing(pool_size="360M", server_options=["--threads", "4", "--failover-timeout", "3s"])
    ring.start_pool()
    ring.add_files(900, 300_000)
    ring.stop_servers()
    for disk in ring.disks:
        disk.unmount_file_system()
        disk.mount_file_system()
    ring.start_pool()
    ring.mount_pool()  # A replica claims its ticket at once only while hosts reach it.
    ring.servers[DAMAGED_INDEX].terminate()
    ring.servers[DAMAGED_INDEX].wait()
    damaged_name = ring.damage_last_file(DAMAGED_INDEX, "pool")

    for disk in ring.disks[1:]:
        disk.send_command("set_read_rate", READ_RATE)
    if is_control_run():
        ring.start_server(DAMAGED_INDEX)
        if not ring.wait_for_redundancy():
            raise SetupError("the pool is not redundant after the reboot")
    initial_read_size = ring.disks[1].send_command("get_read_size")
    command = ring.start_process("command", "fsck", "--repair", ring.url)
    if not is_control_run():
        wait_or_fail(lambda: command.poll() is not None
                     or ring.disks[1].send_command("get_read_size") > initial_read_size + 2e6,
                     60, "the verification of member 0")
        ring.start_server(DAMAGED_INDEX)
    print(f"fsck: status {command.wait(90)}")
    print("\n".join(line for line in ring.read_log("command").splitlines()
                    if "damaged" in line or "remov" in line))

    for disk in ring.disks:
        disk.send_command("set_read_rate", None)
    if not ring.wait_for_redundancy():
        raise SetupError("the pool is not redundant after the repair")
    ring.run_command("fsck", "--repair", ring.url)
    if ring.count_lost_files():
        return f"{damaged_name} is lost, although the running partner had an intact copy"
    return None


exit_with_verdict(find_bug, 180)
