#!/usr/bin/env python3
"""A durable server whose image has lost its name must confirm no further change (DUR1, DUR4).

The server checks the name of its log, and the content of its image, but not the image's name. A
restore with `tar x`, `rsync` or `mv` replaces the inode. The server then confirms changes for as
long as it runs, and stops with status 0. The next start serves the restored file without them.

With --control, the image stays.
"""
import os
import shutil
import time

from harness.disk_ring import DiskRing
from harness.files import try_read_file, write_file
from harness.verdict import exit_with_verdict, is_control_run

FILE_COUNT = 20


def find_bug():
    ring = DiskRing(disk_count=1)
    image_path, backup_path = ring.get_path(0), ring.get_path(0, "backup")
    ring.create_single_pool()
    shutil.copyfile(image_path, backup_path)
    ring.start_single_server()
    mount_point = ring.mount_pool()
    if not is_control_run():
        os.rename(backup_path, image_path)
    time.sleep(2)  # The server checks its files ten times per second.

    confirmed_contents = {}
    for name in (f"file{index}" for index in range(FILE_COUNT)):
        content = os.urandom(5000)
        try:
            write_file(f"{mount_point}/{name}", content)
        except OSError:
            break
        confirmed_contents[name] = content
    ring.unmount_pool()
    ring.servers[0].terminate()
    print(f"the server has stopped with status {ring.servers[0].wait()}")
    ring.start_single_server()
    mount_point = ring.mount_pool()
    lost_count = sum(try_read_file(f"{mount_point}/{name}") != content
                     for name, content in confirmed_contents.items())
    if lost_count:
        return f"{lost_count} files that were confirmed 2 s after the image's replacement are lost"
    return None


exit_with_verdict(find_bug, 150)
