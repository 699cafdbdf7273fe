#!/usr/bin/env python3
"""A user links another user's file into the mount's root after another host's chmod. The link must
succeed. With --control, the new name is in a subdirectory. Needs fs.protected_hardlinks = 1.
"""
import os
import time

from harness.files import write_file
from harness.mount_cluster import run_test
from harness.mounts import drop_unused_entries
from harness.system_calls import get_errno_name


def test_link(cluster, is_control):
    first, second = cluster.start_hosts(2, mount_options=["--allow-other"])
    os.statvfs(second)  # Returns once the daemon has looked up its hidden directory.
    drop_unused_entries(second)
    os.mkdir(f"{first}/directory")
    for path in (first, f"{first}/directory"):
        os.chmod(path, 0o777)
    write_file(f"{first}/file", b"x")
    os.open(f"{second}/file", os.O_PATH)
    os.chmod(f"{first}/file", 0o666)

    def link_file():
        os.setuid(1234)
        start_time = time.monotonic()
        target = f"{second}/directory/link" if is_control else f"{second}/link"
        error = get_errno_name(os.link, f"{second}/file", target)
        print(f"link: {error} after {time.monotonic() - start_time:.1f} s")
        return error is not None

    if cluster.wait_for_child(cluster.start_child(link_file)):
        return "a permitted link of an existing file failed"


run_test(test_link)
