#!/usr/bin/env python3
"""Two replacements must leave each kind of sandbox read-only, and the host writable.

The control has no replacement."""
import os
import subprocess

from harness.files import write_file
from harness.mounts import list_mounts
from harness.operator_cluster import run_test

RESTRICT = "mount --internal-only -o remount,bind,ro,nosuid,nodev mnt/pool"
CHROOT = "import os; os.chroot('empty'); print(flush=True); os.read(0, 1)"
WAIT = "echo && exec cat"
SLAVE = ["--propagation", "slave"]
SANDBOXES = {
    "chroot": (SLAVE, f'exec python3 -c "{CHROOT}"'),
    "busy": (SLAVE, f"cd mnt/pool && {WAIT}"),
    "busy service": (SLAVE, f"mount --make-rshared mnt && cd mnt/pool && {WAIT}"),
    "peer": (["--propagation", "unchanged"], WAIT),
    "user namespace": (["--map-root-user", *SLAVE], WAIT),
    "bind mount": (["--mount=namespace", *SLAVE], "echo"),
}


def check_behaviour(fixture):
    os.sched_setaffinity(0, ALL_CPUS)
    pool = fixture.create_pool("pool")
    os.chdir(fixture.directory)
    os.makedirs("mnt/pool")
    os.mkdir("empty")
    write_file("namespace", b"")
    subprocess.run(["mount", "--bind", "--make-shared", "mnt", "mnt"], check=True)
    path = fixture.mount_pool(pool, "--allow-other", mount_point=fixture.get_path("mnt/pool"))
    write_file(path + "/file", b"original")
    commands = {}
    for name, (options, script) in SANDBOXES.items():
        job = fixture.start_program(
            ["unshare", "--mount", *options, "sh", "-c", f"{RESTRICT} && {script}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            preexec_fn=select_first_cpu,
        )
        assert job.stdout.readline(), name
        if name == "bind mount":
            job.wait()
            commands[name] = ["nsenter", "--mount=namespace", "env", "-C", path]
        elif name.startswith("busy"):
            commands[name] = ["nsenter", "-t", str(job.pid), "--mount", "--wd"]
        else:
            commands[name] = ["nsenter", "-t", str(job.pid), "--mount", "env", "-C", path]
    for _ in range(0 if fixture.is_control else 2):
        try:
            options = ("--allow-other", "--replace", "--replace-timeout=10s")
            fixture.mount_pool(pool, *options, mount_point=path)
        except RuntimeError as error:
            return str(error)
    write_file(path + "/file", b"changed")
    assert len(list_mounts(path)) == 1
    failures = []
    for name, command in commands.items():
        script = "/bin/pwd -P && cat file && touch file"
        result = subprocess.run([*command, "sh", "-c", script], capture_output=True, text=True)
        if result.stdout != f"{path}\nchanged" or "Read-only" not in result.stderr:
            failures.append(f"{name}: touch exits with {result.returncode} {result.stderr}")
    return "; ".join(failures)


def select_first_cpu():
    """A namespace can be bound only in one with a lower ID, and IDs ascend only on one CPU."""
    os.sched_setaffinity(0, {min(ALL_CPUS)})


ALL_CPUS = os.sched_getaffinity(0)
select_first_cpu()
run_test(check_behaviour)
