#!/usr/bin/env python3
"""A program that uses another namespace's copy of the mount stays on the old daemon, which exits
after it. No further mount remains in either namespace. The control has no replacement."""
import os
import subprocess

from harness.files import read_file
from harness.operator_cluster import run_test

JOB = 'cd "$0" && touch old && echo && read -r line && ln old "$0/new"'


def list_mount_lines(pid, path):
    lines = read_file(f"/proc/{pid}/mountinfo").splitlines()
    return [line for line in lines if line.split()[4] == path.encode()]


def check_behaviour(fixture):
    pool, parent = fixture.create_pool("pool"), fixture.get_path("mnt")
    os.makedirs(parent + "/pool")
    subprocess.run(["mount", "--bind", "--make-shared", parent, parent], check=True)
    path = fixture.mount_pool(pool, mount_point=parent + "/pool")
    predecessor = fixture.daemons[path]
    job = fixture.start_program(
        ["unshare", "--mount", "--propagation=slave", "sh", "-c", JOB, path],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    assert job.stdout.readline()
    if not fixture.is_control:
        fixture.mount_pool(pool, "--replace", mount_point=path)
    host_lines, job_lines = list_mount_lines("self", path), list_mount_lines(job.pid, path)
    if len(host_lines) != 1 or len(job_lines) != 1 or b" shared:" not in host_lines[0]:
        return f"the host has the mounts {host_lines}, and the job has {job_lines}"
    job.communicate(b"\n")
    if job.returncode != 0:
        return "the job's working directory and its mount point are on different mounts"
    if not fixture.is_control and predecessor.wait() != 0:
        return "the old daemon has failed"


run_test(check_behaviour)
