#!/usr/bin/env python3
"""A replacement that times out must change nothing.

One read-only sandbox is idle. Another, in a user namespace, uses its copy, so the replacement times
out. After that job has ended, `umount` must end the daemon. The control has no replacement."""
import os
import subprocess

from harness.files import read_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until

RESTRICT = "mount --internal-only -o remount,bind,ro,nosuid,nodev mnt/pool"


def start_sandbox(fixture, directory, *options):
    script = f"{RESTRICT} && cd {directory} && echo && exec cat"
    job = fixture.start_program(
        ["unshare", "--mount", "--propagation", "slave", *options, "sh", "-c", script],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    assert job.stdout.readline()
    return job


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    os.chdir(fixture.directory)
    os.makedirs("mnt/pool")
    subprocess.run(["mount", "--bind", "--make-shared", "mnt", "mnt"], check=True)
    path = fixture.mount_pool(pool, "--allow-other", mount_point=fixture.get_path("mnt/pool"))
    daemon = fixture.daemons[path]
    idle_job = start_sandbox(fixture, "/")
    busy_job = start_sandbox(fixture, path, "--map-root-user")
    if not fixture.is_control:
        try:
            options = ("--allow-other", "--replace", "--replace-timeout=2s")
            fixture.mount_pool(pool, *options, mount_point=path)
            return None
        except RuntimeError as error:
            assert "keeps its daemon" in str(error), error
    busy_job.communicate(timeout=10)
    mount_count = read_file(f"/proc/{idle_job.pid}/mountinfo").count(f" {path} ".encode())
    subprocess.run(["umount", path], check=True, timeout=10)
    has_exited = wait_until(lambda: daemon.poll() is not None)
    if mount_count != 1 or not has_exited:
        return (
            f"after the timeout, the idle sandbox has {mount_count} mounts of the pool, and the "
            f"daemon {'exits' if has_exited else 'still runs 10 s'} after umount"
        )


run_test(check_behaviour)
