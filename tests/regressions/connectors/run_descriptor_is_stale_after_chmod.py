#!/usr/bin/env python3
"""A descriptor under `poolfs run` must see this host's changes after its user has lost access.

User nobody has a file open, whose mode then becomes 0600. Root changes the file on the same mount,
by write() and through a mapping. The control runs without `poolfs run`.
"""
import mmap
import os
import shutil

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test


def read_after_chmod(binary, is_control):
    with ClientCluster(binary) as cluster:
        host = cluster.start_host("--allow-other")
        # User nobody may have no access to the build directory.
        cluster.binary = shutil.copy(binary, cluster.directory)
        os.mkdir(f"{cluster.directory}/lib")
        shutil.copy(
            f"{os.path.dirname(binary)}/lib/libpoolfs-preload.so", f"{cluster.directory}/lib"
        )
        path = f"{host.path}/file"
        write_with_parents(path, b"0" * 100)
        os.chmod(path, 0o644)
        client = cluster.start_client(not is_control, user=65534, group=65534, extra_groups=[])
        descriptor = client.open_file(path)
        os.chmod(path, 0o600)
        client.evaluate_expression(
            f"globals().update(mapping=mmap.mmap({descriptor}, 100, prot=mmap.PROT_READ))"
        )
        violations = []

        def check_result(description, expression, expected):
            if (result := client.evaluate_expression(expression)) != repr(expected):
                violations.append(f"{description} gives {result} instead of {expected}")

        check_result("the first load", "mapping[:1]", b"0")
        with open(path, "r+b", buffering=0) as output:
            output.write(b"1")
            check_result("a load after write()", "mapping[:1]", b"1")
            with mmap.mmap(output.fileno(), 100) as mapping:
                mapping[:1] = b"2"
                check_result("pread() after a store", f"os.pread({descriptor}, 1, 0)", b"2")
        return violations


run_test(read_after_chmod)
