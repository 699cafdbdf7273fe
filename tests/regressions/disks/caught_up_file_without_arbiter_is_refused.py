#!/usr/bin/env python3
"""A machine that is lost while the third machine is still booting must lose no file (REP8).

After a power loss, machines 0 and 1 start first. Their member resumes, and its second file catches
up completely, but stays marked as incomplete for as long as no arbiter answers. The machine of the
primary is then lost. For "one server and the arbiter stopped", the manual prescribes
`promote --force`, which refuses the remaining file.

With --control, the third machine starts before the loss.
"""
from harness.disk_ring import DiskRing
from harness.verdict import SetupError, exit_with_verdict, is_control_run
from harness.waiting import wait_until

CATCH_UP_SECONDS = 5


def find_bug():
    ring = DiskRing()
    ring.start_pool()
    ring.add_files(30, 20_000)
    ring.cut_power(list(ring.servers))
    ring.clear_server_logs()
    ring.start_server(0)
    ring.start_server(1)

    def find_primary_machine():
        return [index for index in (0, 1) if "is now primary" in ring.read_log(f"server{index}")]

    lost_index = (wait_until(find_primary_machine, 15) or [0])[0]
    if is_control_run():
        ring.start_server(2)
        if not ring.wait_for_redundancy():
            raise SetupError("the restarted pool is not redundant")
    else:
        ring.wait_for_redundancy(timeout=CATCH_UP_SECONDS)
        lines = ring.run_command("status", ring.url).stdout.splitlines()
        print("\n".join(line for line in lines if "caught up" in line))
    ring.replace_machine(lost_index)
    if not is_control_run():
        ring.start_server(2)
    ring.promote_if_needed()
    if lost_count := ring.count_lost_files():
        return (f"{lost_count} of {len(ring.contents)} confirmed files are lost with the files of "
                "one machine, and `promote --force` does not restore them")
    return None


exit_with_verdict(find_bug, 150)
