#!/usr/bin/env python3
"""`export`, `import`, `status`, `fsck`, `prune` and `poolfs run` work with images."""
import mmap
import os
import subprocess
import tarfile

from harness.files import read_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until

CONTENT = b"".join(b"%d\n" % number for number in range(500_000))


def flip_bytes(pool, pattern):
    with open(pool, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[memory.find(pattern)] ^= 0xFF


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    root = fixture.mount_pool(pool)
    fixture.create_image_directory(root)
    fixture.add_image(pool, "images/tools", {"lib/unique-name": CONTENT})
    os.symlink("tools", f"{root}/images/current")
    path = f"{root}/images/current/lib/unique-name"
    if fixture.run_command("run", "--", "cat", path).stdout.encode() != CONTENT:
        return "`poolfs run` reads another content"
    fixture.run_command("prune", root, "--max-size", "4K", check=False)
    if fixture.get_status(pool)["attached_images"]["count"] != 1:
        return "`status` shows no image"

    for options in (), ("--include-sealed",):
        fixture.export_pool(pool, *options)
        copy = fixture.create_pool(f"copy{len(options)}")
        for _ in range(2):
            fixture.import_pool(copy, check=True)
        copy_root = fixture.mount_pool(copy)
        if list(fixture.list_images(copy)) != ["images/tools"]:
            return f"the import has the images {fixture.list_images(copy)}"
        if read_file(f"{copy_root}/images/current/lib/unique-name") != CONTENT:
            return "the imported image has another content"
        fixture.unmount_pool(copy_root)
    assert fixture.remove_image(copy, "images/tools").returncode == 0
    fixture.add_image(copy, "images/tools", {"file": b"other"})
    if "omitted ./images/tools" not in fixture.import_pool(copy).stderr:
        return "the import does not report that another image has the name"

    fixture.unmount_pool(root)
    flip_bytes(pool, b"\n250000\n")
    report = fixture.run_command("fsck", pool, "--data", check=False)
    if "it is image 1 " not in report.stdout + report.stderr:
        return f"fsck --data gives {report}"
    if "omitted ./images/tools" not in fixture.export_pool(pool, check=False).stderr:
        return "the export does not report the damaged image"
    flip_bytes(pool, b"unique-name")
    report = fixture.run_command("fsck", pool, check=False)
    if "image 1: " not in report.stdout + report.stderr:
        return f"fsck gives {report}"
    assert fixture.remove_image(pool, "images/tools").returncode == 0
    fixture.run_command("fsck", pool, "--data")

    # A killed addition leaves no name, and its space returns.
    root = fixture.mount_pool(pool)
    header = tarfile.TarInfo("file")
    header.size = 2**24
    initial_count = fixture.count_live_blocks(pool)
    addition = fixture.start_poolfs("image", "add", pool, "images/killed", "-",
                                    stdin=subprocess.PIPE)
    addition.stdin.write(header.tobuf() + bytes(2**23))
    assert wait_until(lambda: fixture.count_live_blocks(pool) > initial_count + 1000, 30)
    addition.kill()
    if not wait_until(lambda: fixture.count_live_blocks(pool) == initial_count, 60):
        return "the space of a killed addition does not return"
    return None if os.listdir(f"{root}/images") == ["current"] else "a killed addition left a name"


run_test(check_behaviour, timeout=200)
