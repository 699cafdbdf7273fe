#!/usr/bin/env python3
"""`prune --watch --min-free` must evict the oldest entries also after an outage that began during
its scan, or during its removals. The control has no outage."""
import contextlib
import os
import signal

from harness.files import read_file, write_file
from harness.network import find_free_port
from harness.operator_cluster import run_test
from harness.processes import stop_process
from harness.waiting import wait_until

ENTRY_COUNT = 6000


def check_outage(fixture, phase):
    pool, port = fixture.create_pool(phase), find_free_port()
    url, server = fixture.serve_pool(pool, port)
    remote_root = fixture.mount_pool(url, "--reconnect-timeout", "1")
    tree = fixture.mount_pool(pool) + "/cache"
    fixture.run_command("cache", "create", tree, "--independent")
    for index in range(ENTRY_COUNT):
        if index < 100:
            os.mkdir(f"{tree}/directory{index}")
        write_file(f"{tree}/directory{index % 100}/{index}", b"x" * 16384)
    command = ("prune", f"{remote_root}/cache", "--jobs", "1", "--min-free", "40%", "--watch")
    pruner = fixture.start_poolfs(*command, "--verbose")
    opened_paths = set()

    def has_reached_phase():
        for name in os.listdir(f"/proc/{pruner.pid}/fd"):
            with contextlib.suppress(FileNotFoundError):
                opened_paths.add(os.readlink(f"/proc/{pruner.pid}/fd/{name}"))
        is_scanning = sum("/cache/directory" in path for path in opened_paths) >= 15
        return (phase == "scan" and is_scanning) or b"/directory" in read_file(pruner.log_path)

    def list_entries():
        return {int(name) for _, _, names in os.walk(tree) for name in names}

    assert wait_until(has_reached_phase, 100, 0.001)
    if not fixture.is_control:
        stop_process(server, signal.SIGKILL)
        assert wait_until(lambda: b" error" in read_file(pruner.log_path), 100)
        # Otherwise the pass ends during the outage, before it has selected further victims.
        pruner.send_signal(signal.SIGSTOP)
        fixture.serve_pool(pool, port)
        assert wait_until(lambda: next(os.walk(remote_root), None), 100)
        pruner.send_signal(signal.SIGCONT)
    assert wait_until(lambda: b"removed" in read_file(pruner.log_path), 100)
    stop_process(pruner)
    remaining = list_entries()
    removed_count = len(set(range(ENTRY_COUNT - 500, ENTRY_COUNT)) - remaining)
    kept_count = len(set(range(500)) & remaining)
    if kept_count or removed_count:
        return f"{phase}: {removed_count} new entries are gone, and {kept_count} old ones stay"


def check_behaviour(fixture):
    return "; ".join(filter(None, [check_outage(fixture, phase) for phase in ("scan", "removal")]))


run_test(check_behaviour, 280)
