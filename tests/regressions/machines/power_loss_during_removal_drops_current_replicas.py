#!/usr/bin/env python3
"""`machine remove` drops the only current replicas from the machine table if their servers are
down.

The command replaces the three machines of a durable pool, and runs on another machine. During the
command, a power loss stops cache1, and shortly afterwards the other machines. A mount writes files
in between. All servers start again with their usual command and their files. The command has
meanwhile declared moves finished that copied nothing. So the old machines do not serve their
current files, and log "is outdated ...; remove it". The partitions wait for `promote --force`,
which serves older files.

With --control, the command is killed before the power loss, and repeated after it.
"""
import signal
import time

from harness.verdict import SetupError
from harness.waiting import wait_or_fail, wait_until
from harness.named_machines import list_bad_files, run_test, write_files

OLD_MACHINES = ["cache0", "cache1", "cache2"]
NEW_MACHINES = ["cache3", "cache4", "cache5"]
EARLY_NAMES = [f"early{index}" for index in range(24)]
LATE_NAMES = [f"late{index}" for index in range(24)]
PARTITION_COUNT = 6


def test(machines, is_control):
    url = machines.start_ring(OLD_MACHINES)
    mount_point = machines.mount_pool("writer", url)
    machines.run_local_command("cache", "create", f"{mount_point}/cache")
    write_files(f"{mount_point}/cache", EARLY_NAMES)
    for node in NEW_MACHINES:
        machines.start_waiting_server(node, OLD_MACHINES)
    arguments = ["machine", "remove", url, *OLD_MACHINES]
    arguments += [f"--add={node}" for node in NEW_MACHINES]
    command = machines.start_process("operator", *arguments, log_name="command")
    wait_or_fail(lambda: "moved a replica" in machines.read_log("command"), 30, "the first move")
    # A real move copies for minutes. The pause keeps these small ones from finishing first.
    command.send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
    time.sleep(2)
    machines.require_redundancy(url)

    machines.stop_server("cache1", signal.SIGKILL)
    write_files(f"{mount_point}/cache", LATE_NAMES)
    for node in OLD_MACHINES + NEW_MACHINES:
        machines.stop_server(node, signal.SIGKILL)
    machines.daemons["writer"].kill()
    command.send_signal(signal.SIGCONT)
    time.sleep(2)
    for node in NEW_MACHINES + OLD_MACHINES[::-1]:
        machines.start_ring_server(node, OLD_MACHINES)
        time.sleep(0.3)

    def count_stopped_partitions():
        for node, server in machines.servers.items():
            if server.poll() is not None:  # As poolfs-replica@.service does.
                machines.start_ring_server(node, OLD_MACHINES)
        members = machines.get_members(url)
        return PARTITION_COUNT - sum(member["copy_count"] != 0 for member in members)

    bugs = []
    if not wait_until(lambda: count_stopped_partitions() == 0, 20, 0.2):
        print(machines.run_command("operator", "status", url).stdout)
        for node in OLD_MACHINES:
            lines = machines.read_log(node, 1000).splitlines(True)
            print(*(line for line in lines if "remove it" in line), sep="", end="")
        stopped_count = count_stopped_partitions()
        bugs.append(f"{stopped_count} partitions stay stopped, although all files are kept")
        print(machines.run_command("operator", "promote", url, "--force").stdout)
    elif is_control:
        machines.run_change(*arguments)
    mount_point = machines.try_mount("reader", url)
    if mount_point is None:
        if not bugs:
            raise SetupError("mount failed: " + machines.read_log("reader"))
        return [*bugs, "after `promote --force`, a mount fails: " + machines.read_log("reader", 1)]
    if errors := list_bad_files(f"{mount_point}/cache", EARLY_NAMES + LATE_NAMES):
        bugs.append(f"{len(errors)} confirmed files are lost: {errors[:3]}")
    return bugs


run_test(test, is_durable=True)
