#!/usr/bin/env python3
"""A new mount must not silently lack a confirmed file.

All servers are stopped, and their files are copied. After a later write, they are stopped again,
and every file is restored. Expected: a new mount has the file, or is refused. With --control, only
the files of one machine are restored.
"""
import glob
import shutil
import signal

from harness.files import try_read_file, write_file
from harness.ring_cluster import run_test


def stop_servers(ring):
    for index in ring.servers:
        ring.stop_server(index, signal.SIGTERM)


def test(ring, is_control):
    stop_servers(ring)
    paths = glob.glob(ring.get_pool_path("0*" if is_control else "*"))
    for path in paths:
        shutil.copyfile(path, path + ".backup")
    assert ring.start_servers()
    write_file(ring.mount_pool() + "/file", b"content")
    ring.mounts[-1][0].terminate()
    ring.mounts[-1][0].wait(30)
    stop_servers(ring)
    for path in paths:
        shutil.move(path + ".backup", path)
    if (
        ring.start_servers()
        and (content := try_read_file(ring.mount_pool() + "/file")) != b"content"
    ):
        return f"the pool is redundant, and the confirmed file gives {content}"


run_test(test)
