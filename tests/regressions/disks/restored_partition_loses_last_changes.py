#!/usr/bin/env python3
"""A new host must not use a partition with one copy that lacks confirmed changes.

The image and the log of one durable member are copied while its server is paused. A host then
overwrites a file of that partition, and is killed. The server is killed too, and the copy is
written back. With --control, the host unmounts, which raises the other members' high-water marks.
"""
import os
import pathlib
import signal

from harness.disk_ring import DiskRing
from harness.files import try_read_file, write_file
from harness.network import is_listening
from harness.verdict import SetupError, exit_with_verdict, is_control_run
from harness.waiting import wait_or_fail

MEMBER_COUNT = 3
OLD_CONTENT, NEW_CONTENT = b"old content " * 1000, b"new content " * 1000


def start_member(ring, index):
    ring.servers[index] = ring.start_process(f"server{index}", "serve", ring.get_path(index),
                                             "--listen", ring.addresses[index], "--threads", "1")
    wait_or_fail(lambda: is_listening(int(ring.addresses[index].split(":")[1])), 30, "the server")


def find_bug():
    ring = DiskRing(disk_count=MEMBER_COUNT)
    ring.start_pool()
    ring.stop_servers()
    for index in range(MEMBER_COUNT):
        if ring.run_command("fsck", "--accept", "--force", ring.get_path(index)).returncode != 0:
            raise SetupError("the return to one copy has failed")
        start_member(ring, index)
    ring.url = "tcp://" + ",".join(ring.addresses)
    wait_or_fail(lambda: ring.run_command("status", ring.url).returncode == 0, 30, "the members")
    write_file(f"{ring.mount_pool()}/file", OLD_CONTENT)
    ring.unmount_pool()
    index = next(index for index in range(MEMBER_COUNT) if OLD_CONTENT[:1000]
                 in pathlib.Path(ring.get_path(index, ".pool.log")).read_bytes())

    descriptor = os.open(f"{ring.mount_pool()}/file", os.O_WRONLY)
    os.pwrite(descriptor, OLD_CONTENT, 0)  # The host reserves its blocks.
    ring.servers[index].send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, ring.servers[index].pid, os.WSTOPPED)
    paths = [pathlib.Path(ring.get_path(index, name)) for name in ("pool", ".pool.log")]
    copies = {path: path.read_bytes() for path in paths}
    ring.servers[index].send_signal(signal.SIGCONT)
    os.pwrite(descriptor, NEW_CONTENT, 0)
    if is_control_run():
        os.close(descriptor)
        ring.unmount_pool()
    for process in (*ring.daemons, ring.servers[index]):
        process.kill()
        process.wait()
    for path, content in copies.items():
        path.write_bytes(content)
    start_member(ring, index)
    mount_point = ring.mount_pool()
    if mount_point is not None and try_read_file(f"{mount_point}/file") == OLD_CONTENT:
        return "a new host reads the content from before a confirmed write"
    return None


exit_with_verdict(find_bug, 150)
