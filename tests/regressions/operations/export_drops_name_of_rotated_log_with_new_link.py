#!/usr/bin/env python3
"""Each log has a second hard link in `archive`. During an export, `N.log.1` gets one further link
and is renamed to `N.log.2`, and `N.log` is written and renamed to `N.log.1`. With exit status 0,
the older log must be in `logs` under its old name or its new one. With --control, it gets no
link."""
import os
import subprocess
import time

from harness.files import read_file, write_file
from harness.operator_cluster import run_test

LOG_COUNT = 100


def check_behaviour(fixture):
    root = fixture.mount_pool(pool := fixture.create_pool("pool", size="256M"))
    os.mkdir(f"{root}/logs")
    os.mkdir(f"{root}/archive")
    for suffix, label in (".log.1", b"old"), (".log", b"new"):
        for index in range(LOG_COUNT):
            write_file(
                path := f"{root}/logs/{index}{suffix}", b"%s %5d\n" % (label, index) * 20_000
            )
            os.link(path, f"{root}/archive/{index}{suffix}")
    exporter = fixture.start_poolfs("export", pool, stdout=subprocess.PIPE)
    stream = exporter.stdout.read(LOG_COUNT * 200_000)
    time.sleep(0.5)
    for index in range(LOG_COUNT):
        with open(path := f"{root}/logs/{index}.log", "ab") as file:
            file.write(b"last line\n")
        if not fixture.is_control:
            os.link(f"{path}.1", f"{root}/archive/{index}.link")
        os.rename(f"{path}.1", f"{path}.2")
        os.rename(path, f"{path}.1")
    stream += exporter.stdout.read()
    exit_status = exporter.wait(60)
    os.mkdir(output_directory := fixture.get_path("output"))
    subprocess.run(
        ["tar", "-x", "-C", output_directory], input=stream, check=True, capture_output=True
    )
    logs = f"{output_directory}/logs"
    first_lines = {read_file(f"{logs}/{name}")[:10] for name in os.listdir(logs)}
    if exit_status == 0 and (missing_count := 2 * LOG_COUNT - len(first_lines)):
        return f"export exits with 0, and `logs` lacks {missing_count} of {2 * LOG_COUNT} files"


run_test(check_behaviour)
