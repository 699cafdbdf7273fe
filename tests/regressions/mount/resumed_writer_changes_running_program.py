#!/usr/bin/env python3
"""A host that is writing a program is paused beyond its lease, and another host starts the program.
After the pause, the next write must give ETXTBSY. With --control, the descriptor has not written
before the pause.
"""
import os
import subprocess

from harness.files import read_file, write_file
from harness.mount_cluster import run_test
from harness.system_calls import get_errno_name


def test_resumed_writer(cluster, is_control):
    first, second = cluster.start_hosts(2, ["--lease", "2s"])
    content = read_file("/bin/cat")
    write_file(f"{second}/program", content)
    os.chmod(f"{second}/program", 0o755)
    has_written, should_write = os.pipe(), os.pipe()

    # A process of its own, since the execve() of a child would close its descriptor.
    def write_twice():
        descriptor = os.open(f"{first}/program", os.O_WRONLY)
        if not is_control:
            os.pwrite(descriptor, content[:1], 0)
        os.write(has_written[1], b"x")
        os.read(should_write[0], 1)
        return get_errno_name(os.pwrite, descriptor, b"x", 0) != "ETXTBSY"

    writer_pid = cluster.start_child(write_twice)
    os.read(has_written[0], 1)
    cluster.pause_host(0)
    programs = []
    while get_errno_name(
        lambda: programs.append(subprocess.Popen([f"{second}/program"], stdin=subprocess.PIPE))
    ):
        pass
    with programs[0]:
        cluster.resume_host(0)
        os.write(should_write[1], b"x")
        if cluster.wait_for_child(writer_pid) != 0 or read_file(f"{second}/program") != content:
            return "a write to a running program did not give ETXTBSY, or changed it"


run_test(test_resumed_writer, "tcp")
