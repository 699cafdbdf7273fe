#!/usr/bin/env python3
"""`upgrade --base-checksums` must protect the base image of a served and mounted pool. Its checksum
file must not disturb `fsck` or `export`. With --control, no bit is flipped."""
import errno
import mmap
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test

# The checksums of 64 MiB take one write, and this file needs a second one.
CONTENT = os.urandom((70 << 20) + 123)


def check_behaviour(fixture):
    os.mkdir(base := fixture.get_path("base"))
    write_file(f"{base}/a-large", CONTENT)
    write_file(f"{base}/b-small", b"intact" * 2000)
    pool = fixture.create_pool("pool", "--base", base, "--seal", "/", "--no-checksums")
    url, _ = fixture.serve_pool(pool)
    fixture.mount_pool(url)
    for expected in ("added checksums", "needs no checksums added"):
        result = fixture.run_command("upgrade", "--base-checksums", url, check=False)
        if result.returncode != 0 or expected not in result.stdout:
            return f"upgrade prints {result.stdout} {result.stderr}"
    fixture.run_command("fsck", url)
    fixture.export_pool(url)
    for location in (pool, url):
        if read_file(fixture.mount_pool(location) + "/a-large") != CONTENT:
            return f"the intact file differs through {location}"
    if fixture.is_control:
        return None
    with open(pool, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[memory.find(CONTENT[69 << 20:][:64])] ^= 1
    for location in (pool, url):
        root = fixture.mount_pool(location)
        assert read_file(f"{root}/b-small") == b"intact" * 2000
        try:
            if read_file(f"{root}/a-large") != CONTENT:
                return f"read through {location} has returned wrong bytes without an error"
        except OSError as error:
            assert error.errno == errno.EIO


run_test(check_behaviour)
