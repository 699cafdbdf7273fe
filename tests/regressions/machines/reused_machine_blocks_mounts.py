#!/usr/bin/env python3
"""No host can mount with its unedited URL once a removed machine has joined another pool.

docs/operations/machines.md lets a removed machine join another pool, and says that nobody edits a
mount's URL. The URL still names two running machines of the pool, whose table says that cache1 is
removed. Both pools have the farm's token. `mount` fails with "the listed machines have different
pools".

With --control, the removed machine stays stopped.
"""
from harness.named_machines import list_bad_files, run_test, write_files

MACHINES = ["cache0", "cache1", "cache2"]
NAMES = [f"entry{index}" for index in range(12)]


def test(machines, is_control):
    url = machines.start_ring(MACHINES)
    write_files(machines.mount_pool("first_host", url), NAMES)
    machines.start_waiting_server("cache3", MACHINES)
    machines.run_change("machine", "remove", url, "cache1", "--add", "cache3")
    machines.erase_machine("cache1")
    if not is_control:
        machines.start_ring(["cache1", "staging0", "staging1"])
    mount_point = machines.try_mount("second_host", url)
    if mount_point is None:
        return "the mount fails: " + machines.read_log("second_host", 1).strip()
    return "the mount lacks files" if list_bad_files(mount_point, NAMES) else None


run_test(test)
