#!/usr/bin/env python3
"""Each exported file is one version: its modification time must belong to its content. A writer
stores the file's current st_mtime_ns in it, so each version has an mtime above its content.
In the control the writer pauses during each export."""
import os
import tarfile
import threading

from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    url, _ = fixture.serve_pool(pool)
    descriptor = os.open(fixture.mount_pool(pool) + "/file", os.O_RDWR | os.O_CREAT)
    pause_lock, stop_event = threading.Lock(), threading.Event()

    def write_version():
        os.pwrite(descriptor, b"%020d" % os.fstat(descriptor).st_mtime_ns, 0)

    def write_versions():
        while not stop_event.wait(0.00005):
            with pause_lock:
                write_version()

    write_version()
    writer = threading.Thread(target=write_versions)
    writer.start()
    try:
        for attempt in range(1, 101):
            with pause_lock if fixture.is_control else threading.Lock():
                fixture.export_pool(url)
            with tarfile.open(fixture.get_path("backup.tar")) as archive:
                member = archive.getmember("./file")
                seconds, _, fraction = member.pax_headers["mtime"].partition(".")
                modify_time = int(seconds + fraction.ljust(9, "0"))
                previous_time = int(archive.extractfile(member).read())
            if modify_time < previous_time:
                return (
                    f"export {attempt}: the mtime is {previous_time - modify_time} ns before that"
                    " of the previous version"
                )
    finally:
        stop_event.set()
        writer.join()


run_test(check_behaviour)
