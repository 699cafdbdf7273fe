#!/usr/bin/env python3
"""A descriptor's first change of a program gives ETXTBSY while another host runs it. After the exit
it succeeds, and the other host's execve gives ETXTBSY. With --control, nothing runs at first.
"""
import os
import subprocess

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name

CHANGES = {
    "write": lambda descriptor: os.write(descriptor, b"x"),
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 1),
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 1 << 20, 1),
    "copy_file_range": lambda descriptor: os.copy_file_range(descriptor, descriptor, 1, 1, 0),
}


def check_change(first, second, name, is_control):
    content = read_file("/bin/cat")
    write_file(f"{second}/{name}", content)
    os.chmod(f"{second}/{name}", 0o755)
    descriptor = os.open(f"{first}/{name}", os.O_RDWR)
    if not is_control:
        with subprocess.Popen([f"{second}/{name}"], stdin=subprocess.PIPE):
            error = get_errno_name(CHANGES[name], descriptor)
        if error != "ETXTBSY" or read_file(f"{second}/{name}") != content:
            print(f"{name} of a running program gave {error}, or changed it")
            return 1
    while get_errno_name(CHANGES[name], descriptor) == "ETXTBSY":
        pass
    if (error := get_errno_name(subprocess.run, [f"{second}/{name}", "/dev/null"])) != "ETXTBSY":
        print(f"execve after {name} gave {error}")
        return 1


def test_changes(cluster, is_control):
    hosts = cluster.start_hosts(2)
    pids = {name: cluster.start_child(check_change, *hosts, name, is_control) for name in CHANGES}
    if names := [name for name, pid in pids.items() if cluster.wait_for_child(pid)]:
        return f"wrong results for {names}"


run_test(test_changes)
