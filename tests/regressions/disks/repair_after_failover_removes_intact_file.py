#!/usr/bin/env python3
"""`fsck --repair` must not remove a file of which a stopped replica has an intact copy (OPS4).

The backup of member 0 has one damaged data block. The primary's machine reboots while the command
verifies that backup, which becomes the sole primary. The command must refuse to go on.

With --control, the machine stops before the command starts.
"""
from harness.disk_ring import DiskRing
from harness.verdict import SetupError, exit_with_verdict, is_control_run
from harness.waiting import wait_or_fail

PRIMARY_INDEX = 0
BACKUP_INDEX = 1
# The verification of the backup then outlasts the failover, as it does in any large pool.
READ_RATE = 20_000_000


def find_bug():
    ring = DiskRing(pool_size="360M", server_options=["--threads", "4"])
    ring.start_pool()
    ring.add_files(900, 300_000)
    ring.stop_servers()
    damaged_name = ring.damage_last_file(BACKUP_INDEX, "pool.1")
    for disk in ring.disks:
        disk.unmount_file_system()
        disk.mount_file_system()
    ring.start_pool()
    ring.mount_pool()  # A replica claims its ticket at once only while hosts reach it.

    backup_disk = ring.disks[BACKUP_INDEX]
    backup_disk.send_command("set_read_rate", READ_RATE)
    initial_read_size = backup_disk.send_command("get_read_size")
    if is_control_run():
        ring.cut_power([PRIMARY_INDEX])
        wait_or_fail(lambda: ring.run_command("fsck", ring.url).returncode == 0, 60, "the failover")
    command = ring.start_process("command", "fsck", "--repair", ring.url)
    if not is_control_run():
        wait_or_fail(lambda: backup_disk.send_command("get_read_size") > initial_read_size + 2e6,
                     60, "the verification of the backup")
        ring.cut_power([PRIMARY_INDEX])
    print(f"fsck: status {command.wait(90)}")
    print("\n".join(line for line in ring.read_log("command").splitlines()
                    if "damaged" in line or "remov" in line))

    backup_disk.send_command("set_read_rate", None)
    ring.start_server(PRIMARY_INDEX)
    if not ring.wait_for_redundancy():
        raise SetupError("the pool is not redundant after the reboot")
    ring.run_command("fsck", "--repair", ring.url)
    if ring.count_lost_files():
        return f"{damaged_name} is lost, although the rebooted machine had an intact copy"
    return None


exit_with_verdict(find_bug, 180)
