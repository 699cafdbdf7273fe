"""Runs `mount --replace` beside a mount namespace whose copy of the mount is read-only."""
import os
import subprocess
import sys
import time

if "HAS_PRIVATE_MOUNTS" not in os.environ:
    os.environ["HAS_PRIVATE_MOUNTS"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])


def replace_beside_sandbox(fixture, is_empty=False, is_busy=False):
    """The namespace has no process if `is_empty`, and one that uses the copy if `is_busy`."""
    subprocess.run(["mount", "--make-shared", "/dev/shm"], check=True)  # In this namespace only.
    pool = fixture.create_pool("pool")
    path = fixture.mount_pool(pool)
    directory = path if is_busy else "/"
    script = f"mount -o remount,bind,ro {path} && cd {directory} && echo && exec sleep 60"
    sandbox = subprocess.Popen(
        ["unshare", "-m", "--propagation", "slave", "sh", "-c", script], stdout=subprocess.PIPE
    )
    processes = [sandbox]
    try:
        assert sandbox.stdout.readline()
        namespace = os.open(f"/proc/{sandbox.pid}/ns/mnt", os.O_RDONLY)
        command = [
            "nsenter",
            f"--mount=/proc/{os.getpid()}/fd/{namespace}",
            "touch",
            path + "/file",
        ]
        assert b"Read-only" in subprocess.run(command, capture_output=True).stderr
        if is_empty:
            sandbox.kill()
            sandbox.wait()
        with open(fixture.get_path("log"), "w") as log:
            arguments = [
                "mount",
                "--replace",
                "--replace-timeout",
                "5s",
                "--foreground",
                pool,
                path,
            ]
            processes.append(subprocess.Popen([fixture.binary, *arguments], stderr=log))
        while " as host " not in open(log.name).read():
            if processes[-1].poll() is not None:
                return "the replacement failed: " + open(log.name).readlines()[-1]
            time.sleep(0.1)
        if subprocess.run(command, capture_output=True).returncode == 0:
            return f"the read-only copy is writable after the replacement: {os.listdir(path)}"
    finally:
        for process in processes:
            process.terminate()
            process.wait(10)
