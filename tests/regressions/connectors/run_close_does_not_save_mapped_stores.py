#!/usr/bin/env python3
"""close() must save the mapped stores of its file, also under `poolfs run`.

The program opens a file for reading, stores through a mapping of a second descriptor, and closes
the first. Its host is then killed. The control runs without `poolfs run`.
"""
from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError


def close_after_store(binary, is_control):
    with ClientCluster(binary) as cluster:
        host, other_host = cluster.start_host(), cluster.start_host()
        path = f"{host.path}/file"
        write_with_parents(path, b"old" * 100)
        client = cluster.start_client(not is_control)
        descriptor = client.open_file(path)
        for expression, expected in [
            (f"globals().update(mapping=mmap.mmap(os.open({path!r}, os.O_RDWR), 300))", "None"),
            ("mapping.write(b'new')", "3"),
            (f"os.close({descriptor})", "None"),
        ]:
            if (result := client.evaluate_expression(expression)) != expected:
                raise SetupError(f"{expression} gives {result}")
        cluster.kill_host(host)
        with open(f"{other_host.path}/file", "rb") as source:
            content = source.read(3)
        return [] if content == b"new" else [f"after close(), another host reads {content}"]


run_test(close_after_store)
