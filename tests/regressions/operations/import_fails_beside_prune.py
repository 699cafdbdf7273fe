#!/usr/bin/env python3
"""prune removes a directory with its last imported entry, and the import then ends at the next
entry of that directory. The pause of the stream only makes the timing deterministic."""
import http.client
import os
import subprocess

from harness.files import read_file, write_file
from harness.network import find_free_port
from harness.operator_cluster import run_test
from harness.waiting import wait_until

OTHER_FILE_COUNT = 500


def count_entries(root):
    return sum(len(directories + files) for _, directories, files in os.walk(root))


def test_import(fixture):
    source, port = fixture.create_pool("source", size="256M"), find_free_port()
    root = fixture.mount_pool(source, "--http-listen", f"127.0.0.1:{port}")
    fixture.run_command("cache", "create", f"{root}/cache")
    connection = http.client.HTTPConnection("127.0.0.1", port)
    for index in range(10000):
        connection.request("PUT", f"/cache/project{index % 200}/entry{index}", b"x")
        response = connection.getresponse()
        response.read()
        assert response.status == 201
    os.mkdir(f"{root}/results")
    for index in range(OTHER_FILE_COUNT):
        write_file(f"{root}/results/{index}", b"saved")
    fixture.export_pool(source)
    stream = read_file(fixture.get_path("backup.tar"))

    target = fixture.create_pool("target", size="256M")
    root = fixture.mount_pool(target)
    importer = fixture.start_poolfs("import", target, stdin=subprocess.PIPE)
    split_offset = len(stream) * 85 // 100
    importer.stdin.write(stream[:split_offset])
    importer.stdin.flush()
    # The import writes batches of 8,192 entries, of which the first is the root.
    assert wait_until(lambda: count_entries(root) == 8191, 60, 0.2)
    if not fixture.is_control:
        fixture.run_command("prune", f"{root}/cache", "--max-size", "0")
    importer.communicate(stream[split_offset:])
    file_count = len(os.listdir(f"{root}/results"))
    if importer.returncode != 0 or file_count != OTHER_FILE_COUNT:
        return (
            f"{file_count} of {OTHER_FILE_COUNT} files outside the cache are restored; exit status "
            f"{importer.returncode}: {read_file(importer.log_path).decode()}"
        )


run_test(test_import)
