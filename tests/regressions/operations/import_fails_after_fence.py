#!/usr/bin/env python3
"""A remote import is paused and fenced, as after ten leases, and resumes. It rejoins, so it must
import every entry. With --control, it is only paused."""
import os
import signal
import time

from harness.files import read_file, write_file
from harness.operator_cluster import run_test

DIRECTORY_COUNT, FILE_COUNT = 1500, 3


def fence_importer(fixture, url, importer):
    """Returns the number of fenced host records."""
    fence_count = 0
    importer.send_signal(signal.SIGSTOP)
    for host in fixture.get_status(url)["hosts"]:
        if not fixture.is_control:
            result = fixture.run_command("fence", url, str(host["index"]), check=False)
            fence_count += result.returncode == 0
    importer.send_signal(signal.SIGCONT)
    return fence_count


def check_behaviour(fixture):
    source = fixture.create_pool("source", size="256M")
    root = fixture.mount_pool(source)
    contents = {f"directory{directory}/file{index}": os.urandom(10)
                for directory in range(DIRECTORY_COUNT) for index in range(FILE_COUNT)}
    for path, content in contents.items():
        os.makedirs(os.path.dirname(f"{root}/{path}"), exist_ok=True)
        write_file(f"{root}/{path}", content)
    fixture.export_pool(source)
    url, _ = fixture.serve_pool(fixture.create_pool("target", size="256M"))
    with open(fixture.get_path("backup.tar"), "rb") as stream:
        importer = fixture.start_poolfs("import", url, stdin=stream)
        # The import reads its input only after it has joined.
        while os.lseek(stream.fileno(), 0, os.SEEK_CUR) == 0 and importer.poll() is None:
            time.sleep(0.005)
    fence_count = 0
    for _ in range(5):
        fence_count += fence_importer(fixture, url, importer)
        time.sleep(0.15)
    if importer.wait(200) != 0:
        return read_file(importer.log_path).decode().splitlines()[-1]
    assert fence_count > 0 or fixture.is_control, "no fence has succeeded"
    root = fixture.mount_pool(url)
    for path, content in contents.items():
        if read_file(f"{root}/{path}") != content:
            return f"{path} differs"


run_test(check_behaviour, timeout=280)
