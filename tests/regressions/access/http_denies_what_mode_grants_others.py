#!/usr/bin/env python3
"""A local HTTP client has the access of its user, with the groups of the user database.

User nobody is not in group root, so it can read a file of root:root with mode 0604 in a directory
with mode 0705, on the mount and over HTTP. With --control the modes are 0644 and 0755.
"""
import os
import pwd

from harness.access_cluster import AccessCluster
from harness.files import make_directory, read_file, write_file
from harness.listener_cluster import run_test
from harness.users import run_as_user


def test(binary, is_control):
    user = pwd.getpwnam("nobody")
    group_bits = 0o050 if is_control else 0
    with AccessCluster(binary) as cluster:
        host = cluster.start_host("--allow-other")
        cluster.run_command("cache", "create", f"{host.path}/cache")
        os.chmod(f"{host.path}/cache", 0o755)
        make_directory(f"{host.path}/cache/directory", 0o705 | group_bits)
        write_file(f"{host.path}/cache/directory/file", b"content", mode=0o644)
        write_file(f"{host.path}/cache/file", b"content", mode=0o604 | group_bits & 0o040)
        violations = []
        for path in ("/cache/file", "/cache/directory/file"):
            content, response = run_as_user(
                user.pw_uid,
                lambda: (read_file(host.path + path), host.send_request("GET", path)),
                user.pw_gid,
            )
            if response != (200, content):
                violations.append(f"{path} is readable on the mount, but GET gives {response}")
            status, _ = run_as_user(
                user.pw_uid, lambda: host.send_request("GET", path), user.pw_gid, groups=[0]
            )
            if not is_control and status != 403:
                violations.append(f"GET {path} gives {status} to a process in the denied group")
        return violations


run_test(test)
