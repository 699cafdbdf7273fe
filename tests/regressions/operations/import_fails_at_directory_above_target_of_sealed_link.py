#!/usr/bin/env python3
"""The sealed link `link -> z/tool` reaches a file that is sealed through another hard link, and
`other -> bin/../a/tool` passes through `bin`. Version 1.1 let `z` get another mode, and a file
replace `bin`. Such an export must import into a pool with the same seals, except for that file.
The source pool here lacks the seals of the links, which gives the same stream. With --control,
neither directory is changed."""
import os

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    base = fixture.get_path("base")
    for name in "a", "z", "bin":
        os.makedirs(f"{base}/{name}", 0o755)
    write_file(f"{base}/a/tool", b"tool")
    os.link(f"{base}/a/tool", f"{base}/z/tool")
    os.symlink("z/tool", f"{base}/link")
    os.symlink("bin/../a/tool", f"{base}/other")
    options = "--base", base, "--seal", "a"
    root = fixture.mount_pool(source := fixture.create_pool("source", *options))
    for name in "link", "other":
        os.unlink(f"{root}/{name}")
    write_file(f"{root}/data", b"data")
    if not fixture.is_control:
        os.chmod(f"{root}/z", 0o700)
        os.rmdir(f"{root}/bin")
        write_file(f"{root}/bin", b"file")
    mode = os.stat(f"{root}/z").st_mode
    fixture.export_pool(source)
    target = fixture.create_pool("target", *options, "--seal", "link", "--seal", "other")
    result = fixture.import_pool(target)
    root = fixture.mount_pool(target)
    if not os.path.exists(f"{root}/data") or os.stat(f"{root}/z").st_mode != mode:
        return f"import exits with {result.returncode}, and is incomplete: {result.stderr}"
    if not fixture.is_control and "./bin: a sealed link" not in result.stderr:
        return f"import does not name the file `bin`: {result.stderr}"
    assert read_file(f"{root}/link") == read_file(f"{root}/other") == b"tool"


run_test(check_behaviour)
