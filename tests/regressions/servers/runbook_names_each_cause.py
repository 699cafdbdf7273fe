#!/usr/bin/env python3
"""Causes a slow server, a flooding host and a full pool. The commands of
docs/operations/slow-farm.md must name each cause, in the words of that page.

--control leaves the causes out, and requires that the commands name none.
"""
import contextlib
import errno
import itertools
import pathlib
import re
import signal
import threading
import time

from harness.files import write_file
from harness.ring_cluster import run_test
from harness.waiting import wait_until

RUNBOOK = (pathlib.Path(__file__).resolve().parents[3] / "docs/operations/slow-farm.md").read_text()
STEP_TIMEOUT_SECONDS = 30
ROW_PATTERN = r" *\d+ +\S+ +(?P<bytes>\S+ \S+) +(-|\S+ \S+) +(?P<errors>\S+)  (?P<name>.*)"


def run_step(ring, number):
    section = RUNBOOK.split(f"\n## {number}. ")[1]
    commands = re.search(r"```sh\n(.*?)```", section, re.DOTALL)[1].replace("POOL", ring.url)
    results = [ring.run_command(*line.split()[1:]) for line in commands.splitlines()]
    return "".join(result.stdout + result.stderr for result in results)


def format_documented_warning(text, **values):
    assert f"`{text}`" in RUNBOOK, f"the runbook lacks {text!r}"
    return re.sub(r"\b[A-Z]+\b", lambda match: values[match[0]], text)


def find_first_row(output, name_title):
    match = re.search(rf"ERRORS/S  {name_title}\n{ROW_PATTERN}", output)
    return match.groupdict() if match else {"name": "", "bytes": "0 B", "errors": "0"}


@contextlib.contextmanager
def repeat_in_thread(action):
    stop_event = threading.Event()

    def repeat_action():
        while not stop_event.is_set():
            action()

    thread = threading.Thread(target=repeat_action)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def test(ring, is_control):
    quiet_mount, flooding_mount = ring.mount_pool(), ring.mount_pool()
    for name in ("team", "flood"):
        ring.run_command("cache", "create", f"{quiet_mount}/{name}").check_returncode()
    file_numbers = itertools.count()

    def write_small_file():
        write_file(f"{quiet_mount}/team/file", b"content")
        time.sleep(0.05)

    def write_large_file():
        write_file(f"{flooding_mount}/flood/file", bytes(4 << 20))
        time.sleep(0.05)

    def stall_server():
        ring.servers[0].send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        ring.servers[0].send_signal(signal.SIGCONT)
        time.sleep(0.1)

    def fill_pool():
        try:
            write_file(f"{flooding_mount}/flood/{next(file_numbers)}", bytes(4 << 20))
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
            time.sleep(0.1)

    def names_flooding_host(output):
        host = find_first_row(output, "MACHINE:PID")
        return (
            host["name"].endswith(f":{ring.mounts[1][0].pid}")
            and host["bytes"].endswith("MiB")
            and find_first_row(output, "PATH")["name"].endswith("/flood")
        )

    def names_slow_server(output):
        warning = "warning: server ADDRESS is slow, and is excluded"
        return format_documented_warning(warning, ADDRESS=ring.machines[0]) in output

    def names_full_pool(output):
        warning = "warning: RESOURCE are N% used"
        pattern = format_documented_warning(warning, RESOURCE="data_blocks", N="[0-9]+")
        tree = find_first_row(output, "PATH")
        return (
            re.search(pattern, output)
            and tree["name"].endswith("/flood")
            and float(tree["errors"]) > 0
            and re.search(r"MiB +none .*/flood\n", output)
        )

    def check_step(number, cause_fault, names_cause):
        outputs = []

        def is_cause_named():
            outputs.append(run_step(ring, number))
            return names_cause(outputs[-1])

        if is_cause_named():
            return f"step {number} names an absent cause:\n{outputs[-1]}"
        if is_control:
            return None
        with repeat_in_thread(cause_fault):
            is_named = wait_until(is_cause_named, STEP_TIMEOUT_SECONDS)
        print(outputs[-1])
        return None if is_named else f"step {number} does not name the cause"

    with repeat_in_thread(write_small_file):
        failure = check_step(1, stall_server, names_slow_server)
        failure = failure or check_step(2, write_large_file, names_flooding_host)
    return failure or check_step(3, fill_pool, names_full_pool)


run_test(test)
