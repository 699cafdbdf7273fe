#!/usr/bin/env python3
"""An import that is paused for longer than the lease must import every file, or fail. It must not
exit with 0 while entries of a cache tree without a budget are missing. The control does not pause
it.
"""
import os
import signal
import time

from harness.files import read_file, write_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until

ENTRY_COUNT = 20
ENTRY_SIZE = 6 << 20
ATTEMPT_COUNT = 3


def check_behaviour(fixture):
    source = fixture.create_pool("source", size="256M")
    mount_point = fixture.mount_pool(source)
    fixture.run_command("cache", "create", mount_point + "/cache")
    os.mkdir(mount_point + "/cache/cas")
    for index in range(ENTRY_COUNT):
        write_file(f"{mount_point}/cache/cas/{index:064x}", os.urandom(ENTRY_SIZE))
    fixture.export_pool(source)
    for attempt in range(ATTEMPT_COUNT):
        target = fixture.create_pool(f"target{attempt}", "--lease", "1s", size="256M")
        directory = fixture.mount_pool(target) + "/cache/cas"
        with open(fixture.get_path("backup.tar"), "rb") as stream:
            importer = fixture.start_poolfs("import", target, stdin=stream)
        wait_until(lambda: os.path.isdir(directory) and os.listdir(directory), interval=0)
        if not fixture.is_control:
            importer.send_signal(signal.SIGSTOP)
            time.sleep(5)
            importer.send_signal(signal.SIGCONT)
        if importer.wait(30) == 0 and (count := len(os.listdir(directory))) != ENTRY_COUNT:
            message = read_file(importer.log_path).decode().splitlines()[-1]
            return (
                f"import exits 0 with {message!r}, but only {count} of {ENTRY_COUNT} entries exist"
            )


run_test(check_behaviour)
