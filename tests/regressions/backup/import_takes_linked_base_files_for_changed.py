#!/usr/bin/env python3
"""An export must import into a new pool with the same base image (EXP1).

The base image has a directory with a hard-linked file, as toolchains do. In the source pool, a
symbolic link replaces that directory. The file's other name is in that directory, or outside it.
Nothing but the import changes the new pool. With --control, the two names are copies.
"""
import os
import shutil

from harness.files import write_with_parents
from harness.operator_cluster import run_test


def import_replacement(fixture, case, other_name):
    base = fixture.get_path(f"base-{case}")
    write_with_parents(f"{base}/gcc/gcc", b"compiler")
    os.mkdir(f"{base}/bin")
    (shutil.copy2 if fixture.is_control else os.link)(f"{base}/gcc/gcc", f"{base}/{other_name}")
    source, target = (
        fixture.create_pool(f"{name}-{case}", "--base", base) for name in ("source", "target")
    )
    mount_point = fixture.mount_pool(source)
    shutil.rmtree(f"{mount_point}/gcc")
    os.symlink("opt/gcc-14", f"{mount_point}/gcc")
    for index in range(1000):
        write_with_parents(f"{mount_point}/opt/gcc-14/file{index}", b"content")
    fixture.export_pool(source)
    results = [fixture.import_pool(target) for _ in range(2)]
    is_imported = os.path.islink(f"{fixture.mount_pool(target)}/gcc")
    if is_imported and results[0].returncode == 0:
        return None
    messages = [result.stderr.strip() for result in results]
    return f"other name {case}: two imports print {messages}, and is_imported is {is_imported}."


def check_behaviour(fixture):
    cases = {"inside": "gcc/cc", "outside": "bin/cc"}
    return " ".join(filter(None, (import_replacement(fixture, *case) for case in cases.items())))


run_test(check_behaviour)
