"""Temporary pools and mounts for the tests of poolfs's administration commands."""
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback


class Fixture:
    def __init__(self):
        self.binary = os.path.abspath([a for a in sys.argv[1:] if a != "--control"][0])
        self.is_control = "--control" in sys.argv
        self.directory = tempfile.mkdtemp(prefix="operations-", dir="/dev/shm")
        self.daemons = {}

    def get_path(self, name):
        return os.path.join(self.directory, name)

    def run_poolfs(self, *arguments, check=True, **options):
        options.setdefault("stdout", subprocess.PIPE)
        options.setdefault("stdin", subprocess.DEVNULL)
        result = subprocess.run(
            [self.binary, *arguments],
            stderr=subprocess.PIPE,
            timeout=30,
            text=True,
            errors="replace",
            **options,
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"{arguments}: exit status {result.returncode}: {result.stderr}")
        return result

    def create_pool(self, name, *options):
        self.run_poolfs("mkfs", self.get_path(name), "--size", "128M", *options)
        return self.get_path(name)

    def mount_pool(self, pool):
        mount_point = tempfile.mkdtemp(prefix="mount-", dir=self.directory)
        daemon = subprocess.Popen(
            [self.binary, "mount", pool, mount_point, "--foreground", "--fuse-transport", "dev"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        self.daemons[mount_point] = daemon
        for _ in range(500):
            if os.path.ismount(mount_point):
                return mount_point
            time.sleep(0.02)
        raise RuntimeError(f"{pool} is not mounted after 10 s")

    def unmount_pool(self, mount_point):
        daemon = self.daemons.pop(mount_point)
        daemon.terminate()
        try:
            daemon.wait(10)
        except subprocess.TimeoutExpired:
            daemon.kill()
        subprocess.run(["umount", "-l", mount_point], stderr=subprocess.DEVNULL, timeout=10)

    def export_pool(self, pool, check=True):
        with open(self.get_path("backup.tar"), "wb") as stream:
            return self.run_poolfs("export", pool, stdout=stream, check=check)

    def import_pool(self, pool, check=False):
        with open(self.get_path("backup.tar"), "rb") as stream:
            return self.run_poolfs("import", pool, stdin=stream, check=check)


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)


def raise_timeout(*_):
    raise TimeoutError("the test exceeded 45 s")


def run_test(test):
    """`test(fixture)` returns a description of the bug, or None."""
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(45)
    fixture = Fixture()
    try:
        failure = test(fixture)
        status, verdict = (1, f"BUG: {failure}") if failure else (0, "OK")
    except Exception as error:
        traceback.print_exc()
        status, verdict = 2, f"SET-UP FAILED: {error}"
    signal.alarm(0)
    for mount_point in list(fixture.daemons):
        fixture.unmount_pool(mount_point)
    shutil.rmtree(fixture.directory, ignore_errors=True)
    print(verdict.strip())
    sys.exit(status)
