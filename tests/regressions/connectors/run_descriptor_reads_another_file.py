#!/usr/bin/env python3
"""A descriptor of a program under `poolfs run` must never return the bytes of another file.

The program reads the start of a file. Its host's daemon is paused beyond the lease, and another
host publishes new versions under the same name by rename(), until one has the st_ino of the freed
first version. After the pause, read() must give ESTALE, as it does without `poolfs run`, or the
rest of the first version. The control leaves out the pause.
"""
import os
import signal
import time

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test


def check_descriptor(binary, is_control):
    with ClientCluster(binary, "32M", mkfs_options=["--lease", "2s"]) as cluster:
        reading_host, writing_host = cluster.start_host(), cluster.start_host()
        path = f"{writing_host.path}/objects/main.o"

        def publish_version(content):
            write_with_parents(f"{path}.tmp", content)
            os.rename(f"{path}.tmp", path)
            return os.stat(path).st_ino

        first_inode_number = publish_version(b"old-old-old-old-")
        clients = {"mount": cluster.start_client(False), "run": cluster.start_client(True)}
        descriptors = {
            name: client.open_file(f"{reading_host.path}/objects/main.o")
            for name, client in clients.items()
        }

        def read_in_all():
            return {
                name: client.evaluate_expression(f"os.read({descriptors[name]}, 8)")
                for name, client in clients.items()
            }

        print("before the pause:", read_in_all())
        if not is_control:
            reading_host.process.send_signal(signal.SIGSTOP)
        time.sleep(4)
        deadline = time.monotonic() + (5 if is_control else 40)
        version_count = 1
        while (
            publish_version(b"NEW-NEW-NEW-NEW-") != first_inode_number
            and time.monotonic() < deadline
        ):
            version_count += 1
        print(
            f"{version_count} new versions; st_ino is reused:",
            os.stat(path).st_ino == first_inode_number,
        )
        reading_host.process.send_signal(signal.SIGCONT)
        time.sleep(1)
        results = read_in_all()
        print("after the pause:", results)
        return [
            f"the descriptor ({name}) returns {result} from another file"
            for name, result in results.items()
            if "NEW" in result
        ]


run_test(check_descriptor)
