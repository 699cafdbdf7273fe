#!/usr/bin/env python3
"""`cluster up --replicas 2` must start if --server-option and --mount-option give a token.
The control has the token and one copy."""
import os
import subprocess

from harness.files import write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    token, directory = fixture.get_path("token"), fixture.get_path("farm")
    write_file(token, os.urandom(16).hex().encode())
    os.chmod(token, 0o600)
    options = ["--hosts=1", "--servers=3", "--size=64M", "--fuse-transport=dev"]
    options += [f"--{kind}-option=--token-file={token}" for kind in ("server", "mount")]
    options += ["--replicas", "1" if fixture.is_control else "2"]
    try:
        result = fixture.run_command("cluster", "up", directory, *options, check=False, timeout=20)
        return result.stderr if result.returncode != 0 else None
    except subprocess.TimeoutExpired:
        return "`cluster up` has not returned after 20 s"
    finally:
        fixture.run_command("cluster", "down", directory, check=False)


run_test(check_behaviour)
