#!/usr/bin/env python3
"""With `lib` a symbolic link to `usr/lib`, `mkfs --seal` must fail, or seal just what its path
resolves to. With --control, `lib` is a directory."""
import errno
import os

from harness.files import write_file
from harness.operator_cluster import run_test


def is_sealed(directory):
    try:
        write_file(f"{directory}/new", b"")
    except OSError as error:
        assert error.errno == errno.EROFS
        return True
    return False


def check_behaviour(fixture):
    os.makedirs((base := fixture.get_path("base")) + "/usr/lib")
    if fixture.is_control:
        os.mkdir(f"{base}/lib")
    else:
        os.symlink("usr/lib", f"{base}/lib")
    failures = []
    for index, paths in enumerate((["lib"], ["lib/.."], ["absent/.."], ["lib", "usr"])):
        pool = fixture.get_path(f"pool{index}")
        options = [f"--seal={path}" for path in paths]
        result = fixture.run_command(
            "mkfs", pool, "--size", "16M", "--base", base, *options, check=False, cwd=base
        )
        if result.returncode != 0:
            assert "cannot seal" in result.stderr and len(paths) == 1, result.stderr
            continue
        root = fixture.mount_pool(pool)
        expected = True, fixture.is_control and paths == ["lib/.."]
        if (actual := (is_sealed(f"{root}/lib"), is_sealed(root))) != expected:
            failures.append(f"with {options}, the seals of lib and of the root are {actual}")
    return "; ".join(failures)


run_test(check_behaviour)
