#!/usr/bin/env python3
"""A server reports `durable` although its log is in memory, and a restart loses confirmed files.

The pool file is on a disk, and is bind-mounted into a tmpfs directory, as by `docker run -v
FILE:FILE` or BindPaths=. The server creates its log beside the mount point. It is killed, and the
directory is created again, as for a new container or after a power loss.

A refusal to start, or a `storage` other than `durable`, is right too.
With --control, the file's directory is bind-mounted instead.
"""
import os
import shutil
import signal
import tempfile

from harness.files import try_read_file, write_file
from harness.network import find_free_port, is_listening
from harness.operator_cluster import run_test
from harness.processes import run_checked
from harness.waiting import wait_until

CONTENTS = {f"file{index}": os.urandom(20000) for index in range(30)}


def start_container(cluster, disk_directory):
    """Returns the server, the pool's path in the new directory, and the URL or None."""
    directory = tempfile.mkdtemp(dir=cluster.directory)
    path, port = f"{directory}/pool", find_free_port()
    if cluster.is_control:
        run_checked("mount", "--bind", disk_directory, directory)
    else:
        write_file(path, b"")
        run_checked("mount", "--bind", f"{disk_directory}/pool", path)
    server = cluster.start_poolfs("serve", path, "--listen", f"127.0.0.1:{port}", "--threads", "2")
    wait_until(lambda: server.poll() is not None
               or b"listening on" in try_read_file(server.log_path), 30)
    print(try_read_file(server.log_path).decode(), end="")
    return server, path, f"tcp://127.0.0.1:{port}" if is_listening(port) else None


def find_loss(cluster, disk_directory):
    cluster.run_command("mkfs", f"{disk_directory}/pool", "--size", "64M")
    server, _, url = start_container(cluster, disk_directory)
    if url is None or cluster.get_status(url)["storage"] != "durable":
        return cluster.is_control and "the server is not durable"
    mount_point = cluster.mount_pool(url)
    for name, content in CONTENTS.items():
        write_file(f"{mount_point}/{name}", content)
    cluster.unmount_pool(mount_point)
    server.send_signal(signal.SIGKILL)
    server.wait()

    _, path, url = start_container(cluster, disk_directory)
    if url is None:
        cluster.run_command("fsck", "--accept", "--force", path)
        _, _, url = start_container(cluster, disk_directory)
    mount_point = cluster.mount_pool(url)
    lost_count = sum(try_read_file(f"{mount_point}/{name}") != content
                     for name, content in CONTENTS.items())
    return lost_count and f"a `durable` server has lost {lost_count} of 30 confirmed files"


def test(cluster):
    disk_directory = tempfile.mkdtemp(dir="/tmp")
    try:
        return find_loss(cluster, disk_directory)
    finally:
        shutil.rmtree(disk_directory)


run_test(test, timeout=95)
