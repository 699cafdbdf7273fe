#!/usr/bin/env python3
"""Four pruners must together remove what one would, also of entries with several hard links. With
--control, there is one pruner."""
import os

from harness.files import write_file
from harness.operator_cluster import run_test

ROUND_COUNT = 5
ENTRY_COUNT = 200
KEPT_COUNT = 100
LINK_COUNT = 8


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    roots = [fixture.mount_pool(pool) for _ in range(1 if fixture.is_control else 4)]
    for round_index in range(ROUND_COUNT):
        writer = fixture.mount_pool(pool)
        tree = f"{writer}/cache{round_index}"
        fixture.run_command("cache", "create", tree, "--independent")
        # The order in which a pruner removes the links depends on the schedule of its scan.
        for link_index in range(LINK_COUNT):
            os.mkdir(f"{tree}/{link_index}")
        for index in range(ENTRY_COUNT):
            write_file(f"{tree}/0/{index}", b"entry")
            for link_index in range(1, LINK_COUNT):
                os.link(f"{tree}/0/{index}", f"{tree}/{link_index}/{index}")
        fixture.unmount_pool(writer)  # An entry stays while its close is unpublished.
        pruners = [
            fixture.start_poolfs(
                "prune", f"{root}/cache{round_index}", "--max-size", f"{4 * KEPT_COUNT}k"
            )
            for root in roots
        ]
        statuses = [pruner.wait(200) for pruner in pruners]
        name_count = sum(len(names) for _, _, names in os.walk(f"{roots[0]}/cache{round_index}"))
        if name_count != KEPT_COUNT * LINK_COUNT or any(statuses):
            return f"{name_count / LINK_COUNT} entries remain, with the exit statuses {statuses}"


run_test(check_behaviour, timeout=280)
