#!/usr/bin/env python3
"""`prune` keeps a directory that is writable for a user who could not create it again.

A tree's root is root:root with mode 0775. An operator gives the user nobody a directory in it,
which that user fills by PUT. After `prune --max-size 0`, the user PUTs again. Expected: 201. With
--control, the root has mode 0755.
"""
import os

from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError

NOBODY = 65534


def put_as_nobody(host, path):
    read_end, write_end = os.pipe()
    child = os.fork()
    if child == 0:
        try:
            os.setgroups([])
            os.setgid(NOBODY)
            os.setuid(NOBODY)
            os.write(write_end, b"%d" % host.send_request("PUT", path, b"content")[0])
        finally:
            os._exit(0)
    os.close(write_end)
    os.waitpid(child, 0)
    return int(os.read(read_end, 16))


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host = cluster.start_host("--allow-other")
        tree = cluster.create_tree(f"{host.path}/cache")
        os.chmod(tree, 0o755 if is_control else 0o775)
        os.mkdir(f"{tree}/team", 0o755)
        os.chown(f"{tree}/team", NOBODY, NOBODY)
        host.send_request("GET", "/cache/team/first")  # Loads modules while the user is root.
        if (status := put_as_nobody(host, "/cache/team/first")) != 201:
            raise SetupError(f"the first PUT gives {status}")
        print(cluster.run_command("prune", tree, "--max-size", "0").stdout, end="")
        status = put_as_nobody(host, "/cache/team/second")
        return [] if status == 201 else [f"the root has {os.listdir(tree)}, and PUT gives {status}"]


run_test(test)
