#!/usr/bin/env python3
"""A job has a slave mount namespace in which the pool's mount is read-only, as systemd's
ReadOnlyPaths= arranges. It must still read, and not write, after two replacements.
The control has no replacement."""
import os
import subprocess

from harness.files import read_file, write_file
from harness.operator_cluster import run_test
from harness.waiting import wait_until

JOB = """
mount --internal-only -o remount,bind,ro,noexec,nosuid,nodev "$1" || exit
exec setpriv --reuid 65534 --regid 65534 --clear-groups sh -c '
  while read -r line && cat "$1/file" >/dev/null; do
    if (echo changed >"$1/file") 2>/dev/null; then echo writable; else echo refused; fi
  done' sh "$1"
"""


def try_write(job):
    job.stdin.write("\n")
    job.stdin.flush()
    return job.stdout.readline().strip()


def check_behaviour(fixture):
    pool, parent = fixture.create_pool("pool"), fixture.get_path("mnt")
    os.chmod(fixture.directory, 0o755)
    os.makedirs(parent + "/pool")
    # systemd makes every mount shared.
    subprocess.run(["mount", "--bind", "--make-shared", parent, parent], check=True)
    options = ("--allow-other", "--fuse-transport", "dev")
    mount_point = fixture.mount_pool(pool, *options, mount_point=parent + "/pool")
    write_file(mount_point + "/file", b"original")
    os.chmod(mount_point + "/file", 0o666)
    job = fixture.start_program(
        ["unshare", "--mount", "--propagation", "slave", "sh", "-c", JOB, "sh", mount_point],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    if try_write(job) != "refused":
        raise RuntimeError("the job's mount is not read-only")
    for _ in range(0 if fixture.is_control else 2):
        successor = fixture.start_poolfs(
            "mount",
            pool,
            mount_point,
            "--foreground",
            "--replace",
            "--replace-timeout=5s",
            *options,
        )
        wait_until(
            lambda: successor.poll() is not None or b"mounted " in read_file(successor.log_path), 20
        )
    if try_write(job) != "refused":
        with open(f"/proc/{job.pid}/mountinfo", errors="surrogateescape") as lines:
            flags = [fields[5] for fields in map(str.split, lines) if fields[4] == mount_point]
        return f"the job's mount has {flags}, and the file has {read_file(mount_point + '/file')}"


run_test(check_behaviour)
