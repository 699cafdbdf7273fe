#!/usr/bin/env python3
"""A read-only copy of the mount that a user namespace has locked must stay read-only.

The job is root only in its own user namespace, so it can neither remount nor unmount the copy.
After `mount --replace` its umount succeeds, and uncovers a writable mount of the new daemon.
The control has no replacement."""
import os
import subprocess

from harness.files import read_file, write_file
from harness.operator_cluster import run_test

RESTRICT = "mount --internal-only -o remount,bind,ro,nosuid,nodev mnt/pool"
DROP_PRIVILEGES = "setpriv --reuid 4321 --regid 4321 --clear-groups"
JOB = "echo; read line; umount -c mnt/pool; echo changed > mnt/pool/file"


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    os.chdir(fixture.directory)
    os.chmod(".", 0o755)
    os.makedirs("mnt/pool")
    subprocess.run(["mount", "--bind", "--make-shared", "mnt", "mnt"], check=True)
    path = fixture.mount_pool(pool, "--allow-other", mount_point=fixture.get_path("mnt/pool"))
    write_file(path + "/file", b"original")
    os.chown(path + "/file", 4321, 4321)
    sandbox = f"unshare --map-root-user --mount --propagation slave sh -c '{JOB}'"
    script = f"{RESTRICT} && exec {DROP_PRIVILEGES} {sandbox}"
    job = fixture.start_program(
        ["unshare", "--mount", "--propagation", "slave", "sh", "-c", script],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    assert job.stdout.readline()
    if not fixture.is_control:
        try:
            options = ("--allow-other", "--replace", "--replace-timeout=10s")
            fixture.mount_pool(pool, *options, mount_point=path)
        except RuntimeError as error:
            print(f"the replacement was refused: {error}")
    job.communicate(b"\n", timeout=20)
    if read_file(path + "/file") != b"original":
        return "the job of the read-only sandbox has overwritten a file of the pool"


run_test(check_behaviour)
