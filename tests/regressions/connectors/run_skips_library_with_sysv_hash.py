#!/usr/bin/env python3
"""A library that wraps a function of libc must also be called under `poolfs run`.

It has only a DT_HASH table. That of the control has DT_GNU_HASH.
"""
import subprocess

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test


def run_wrapped_program(binary, is_control):
    with ClientCluster(binary) as cluster:
        host = cluster.start_host()
        write_with_parents(f"{host.path}/wrapper.c", "int fsync(int descriptor) { return 42; }\n")
        write_with_parents(
            f"{host.path}/test.c", "int fsync(int); int main(void) { return fsync(-1); }\n"
        )
        style = "gnu" if is_control else "sysv"
        for command in (
            f"gcc -shared -Wl,--hash-style={style} wrapper.c -o wrapper.so",
            "gcc test.c ./wrapper.so -o test",
        ):
            subprocess.run(command.split(), cwd=host.path, check=True)
        status = subprocess.run([binary, "run", "--", "./test"], cwd=host.path).returncode
        return [] if status == 42 else [f"the wrapper is skipped: the exit status is {status}"]


run_test(run_wrapped_program)
