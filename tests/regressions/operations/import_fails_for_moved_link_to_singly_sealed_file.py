#!/usr/bin/env python3
"""`--seal` names one file, and a base directory with two more hard links of it is renamed. An
export with --include-sealed must import into a pool with the same --base and --seal. With
--control, `--seal` names that file's directory."""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base = fixture.get_path("base")
    for name in "usr", "opt/bin":
        os.makedirs(f"{base}/{name}")
    write_file(f"{base}/usr/tool", b"tool")
    for name in "opt/tool", "opt/bin/tool":
        os.link(f"{base}/usr/tool", f"{base}/{name}")
    options = "--base", base, "--seal", "usr" if fixture.is_control else "usr/tool"
    source, target = (fixture.create_pool(name, *options) for name in "ab")
    root = fixture.mount_pool(source)
    os.rename(f"{root}/opt", f"{root}/moved")
    fixture.export_pool(source, "--include-sealed")
    result = fixture.import_pool(target)
    root = fixture.mount_pool(target)
    missing_names = [
        name
        for name in ("moved/tool", "moved/bin/tool", "usr/tool")
        if not os.path.exists(f"{root}/{name}") or read_file(f"{root}/{name}") != b"tool"
    ]
    if result.returncode != 0 or missing_names:
        return f"import exits with {result.returncode}, lacking {missing_names}: {result.stderr}"


run_test(check_behaviour)
