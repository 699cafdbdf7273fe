#!/usr/bin/env python3
"""Under `poolfs run` too, a mapping must show another host's write after open() or fstat().

A program maps a file for reading. Another host writes to the file in place. The program then
opens the file, and calls fstat() and read() on the new descriptor. Its mapping must then have
the new bytes, as read() has. The control runs the program without `poolfs run`.
"""
from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError

ROUND_COUNT = 20


def check_mappings(binary, is_control):
    with ClientCluster(binary) as cluster:
        reading_host, writing_host = cluster.start_host(), cluster.start_host()
        client = cluster.start_client(not is_control)
        stale_count = 0
        for index in range(ROUND_COUNT):
            path, writer_path = (f"{host.path}/{index}" for host in (reading_host, writing_host))
            write_with_parents(writer_path, b"old")
            result = client.evaluate_expression(
                f"(mapping := mmap.mmap({client.open_file(path)}, 3, prot=mmap.PROT_READ))[:]"
            )
            if result != "b'old'":
                raise SetupError(f"the first load gives {result}")
            with open(writer_path, "r+b") as writer:
                writer.write(b"new")
            result = client.evaluate_expression(
                f"(os.fstat(descriptor := os.open({path!r}, os.O_RDONLY)),"
                " os.read(descriptor, 3), mapping[:])[1:]"
            )
            stale_count += result != "(b'new', b'new')"
        print("read() and the mapping in the last round:", result)
        return (
            [f"the mapping is stale in {stale_count} of {ROUND_COUNT} rounds"]
            if stale_count
            else []
        )


run_test(check_mappings)
