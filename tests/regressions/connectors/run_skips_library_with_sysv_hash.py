#!/usr/bin/env python3
"""A library that wraps a function of libc must also be called under `poolfs run`.

It has only a DT_HASH table. That of the control has DT_GNU_HASH.
"""
import subprocess

from connectors_harness import Cluster, run_test, write_file


def run_wrapped_program(binary, is_control):
    with Cluster(binary) as cluster:
        host = cluster.add_host()
        write_file(f"{host.path}/wrapper.c", "int fsync(int descriptor) { return 42; }\n")
        write_file(f"{host.path}/test.c", "int fsync(int); int main(void) { return fsync(-1); }\n")
        style = "gnu" if is_control else "sysv"
        for command in (
            f"gcc -shared -Wl,--hash-style={style} wrapper.c -o wrapper.so",
            "gcc test.c ./wrapper.so -o test",
        ):
            subprocess.run(command.split(), cwd=host.path, check=True)
        status = subprocess.run([binary, "run", "--", "./test"], cwd=host.path).returncode
        return [] if status == 42 else [f"the wrapper is skipped: the exit status is {status}"]


run_test(run_wrapped_program)
