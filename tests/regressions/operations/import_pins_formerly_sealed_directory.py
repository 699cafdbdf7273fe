#!/usr/bin/env python3
"""An export with --include-sealed is imported into a pool without a base image. The directories of
the sealed subtree are ordinary ones there, and can be renamed. With --control, nothing is sealed.
"""
import os

from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base = fixture.get_path("base")
    os.makedirs(f"{base}/usr/include")
    seal_options = () if fixture.is_control else ("--seal", "usr")
    fixture.export_pool(fixture.create_pool("source", "--base", base, *seal_options),
                        "--include-sealed")
    fixture.import_pool(target := fixture.create_pool("target"), check=True)
    root = fixture.mount_pool(target)
    try:
        os.rename(f"{root}/usr/include", f"{root}/usr/headers")
        os.rename(f"{root}/usr", f"{root}/old")
    except OSError as error:
        return f"the import has pinned a directory: {error}"


run_test(check_behaviour)
