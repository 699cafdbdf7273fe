#!/usr/bin/env python3
"""An export that exits with 0 contains each file that existed from its start to its end, also if a
directory is moved meanwhile. With --control, no directory is moved.
"""
import io
import os
import subprocess
import tarfile
import time

from harness.files import write_file
from harness.mount_cluster import run_test


def test_export(cluster, is_control):
    (host,) = cluster.start_hosts(1, size="1G")
    parents = [f"{host}/parent{index}" for index in range(4)]
    for parent in parents:
        os.makedirs(f"{parent}/results{parent[-1]}")
        write_file(f"{parent}/results{parent[-1]}/saved{parent[-1]}", b"saved")
        for index in range(100):
            write_file(f"{parent}/data{index}", b"x" * (1 << 20))
    export = subprocess.Popen([cluster.binary, "export", cluster.url], stdout=subprocess.PIPE)
    stream = export.stdout.read(1 << 20)
    time.sleep(1)
    if not is_control:
        for parent in parents:
            os.rename(f"{parent}/results{parent[-1]}", f"{host}/results{parent[-1]}")
    stream += export.stdout.read()
    if export.wait() != 0:
        print("export reported the failure")
        return None
    names = {os.path.basename(name) for name in tarfile.open(fileobj=io.BytesIO(stream)).getnames()}
    missing_count = sum(f"saved{index}" not in names for index in range(4))
    if missing_count:
        return f"export exited with 0, and lacks {missing_count} of 4 files that existed throughout"


run_test(test_export)
