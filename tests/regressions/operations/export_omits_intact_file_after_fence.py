#!/usr/bin/env python3
"""A remote export is paused and fenced, as after ten leases, and resumes. It rejoins, so it must
export every file: none is damaged or changes. With --control, it is only paused."""
import os
import signal
import time

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool = fixture.create_pool("pool", size="256M")
    root = fixture.mount_pool(pool)
    for index in range(10_000):
        write_file(f"{root}/file{index}", b"x")
    fixture.unmount_pool(root)
    url, _ = fixture.serve_pool(pool)
    fence_count = 0
    deadline = time.monotonic() + 20
    for _ in range(3 if fixture.is_control else 15):
        if fence_count > 0 and time.monotonic() > deadline:
            break
        with open(fixture.get_path("backup.tar"), "wb") as stream:
            exporter = fixture.start_poolfs("export", url, stdout=stream)
            while os.fstat(stream.fileno()).st_size == 0 and exporter.poll() is None:
                time.sleep(0.005)
        for _ in range(5):
            exporter.send_signal(signal.SIGSTOP)
            for host in fixture.get_status(url)["hosts"]:
                if host["description"].startswith("poolfs export") and not fixture.is_control:
                    result = fixture.run_command("fence", url, str(host["index"]), check=False)
                    fence_count += result.returncode == 0
            exporter.send_signal(signal.SIGCONT)
            time.sleep(0.05)
        if exporter.wait(200) != 0:
            return read_file(exporter.log_path).decode().splitlines()[-1]
    assert fence_count > 0 or fixture.is_control, "no fence has succeeded"


run_test(check_behaviour, timeout=280)
