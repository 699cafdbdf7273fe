#!/usr/bin/env python3
"""`prune` removes no file that is no cache entry, and none outside its directory.

While `prune cache --max-size 0` removes 30,000 files from cache/cas, another host moves that
directory to archive/saved. Its files are then neither entries nor below the pruned directory.
Expected: they remain, except one for each of the 8 removals that may be in flight.
With --control, the directory moves before `prune` starts.
"""
import os
import subprocess

from harness.files import write_sized_file
from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError
from harness.waiting import wait_until
from cache_steps import make_digest

FILE_COUNT = 30_000


def test(binary, is_control):
    with ListenerCluster(binary, "1G") as cluster:
        host, other_host = cluster.start_host(), cluster.start_host()
        source, target = f"{other_host.path}/cache/cas", f"{other_host.path}/archive/saved"
        os.makedirs(source)
        os.mkdir(f"{other_host.path}/archive")
        for index in range(FILE_COUNT):
            write_sized_file(f"{source}/{make_digest(index)}", 1)
        if is_control:
            os.rename(source, target)
        pruner = subprocess.Popen([binary, "prune", f"{host.path}/cache", "--max-size", "0"])
        try:
            if not is_control:
                wait_until(
                    lambda: not os.path.exists(f"{source}/{make_digest(0)}")
                    or len(os.listdir(source)) < FILE_COUNT,
                    30,
                    0.001,
                )
                os.rename(source, target)
            file_count = len(os.listdir(target))
            pruner.wait(60)
        finally:
            pruner.kill()
        if file_count < 100:
            raise SetupError("prune ended before the rename")
        removed_count = file_count - len(os.listdir(target))
        if removed_count <= 8:
            return []
        return [f"prune removed {removed_count} of the {file_count} files that archive/saved had"]


run_test(test)
