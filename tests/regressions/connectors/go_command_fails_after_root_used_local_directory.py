#!/usr/bin/env python3
"""A user's go command must work after root has run one with the same HOME, as by `sudo -E`.

The control runs the same commands with GOCACHE instead of `poolfs go-cache`.
"""
import os
import shutil
import subprocess

from harness.client_cluster import ClientCluster, find_go
from harness.listener_cluster import run_test
from harness.verdict import SetupError

NOBODY_ID = 65534


def build_after_root(binary, is_control):
    with ClientCluster(binary) as cluster:
        host = cluster.start_host("--allow-other")
        cluster.run_command("cache", "create", f"{host.path}/cache")
        os.chown(f"{host.path}/cache", 0, NOBODY_ID)
        os.chmod(f"{host.path}/cache", 0o2775)
        # User nobody may have no access to the build directory.
        cluster.binary = shutil.copy(binary, cluster.directory)
        environment = cluster.make_go_environment(None if is_control else host, "a")
        os.chown(environment["HOME"], NOBODY_ID, NOBODY_ID)

        def build_package(uid, package):
            return subprocess.run(
                [find_go(), "build", package],
                env=environment,
                cwd=cluster.directory,
                user=uid,
                group=uid,
                extra_groups=[],
                umask=0o022,
                capture_output=True,
                text=True,
                timeout=30,
            )

        for uid, package in ((NOBODY_ID, "cmp"), (0, "unicode/utf8")):
            if (result := build_package(uid, package)).returncode != 0:
                raise SetupError(f"`go build {package}` of user {uid} fails: {result.stderr}")
        result = build_package(NOBODY_ID, "unicode/utf8")
        if result.returncode == 0:
            return []
        return [
            f"`go build unicode/utf8` exits with {result.returncode}:"
            f" {result.stderr.strip()[-400:]}"
        ]


run_test(build_after_root)
