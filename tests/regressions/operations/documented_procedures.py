#!/usr/bin/env python3
"""Runs the procedures of docs/operations/maintenance.md on one pool: each twice in a row, and each
after every other. After each one, the saved files must be intact, a new one must be saved, and fsck
must exit with 0. The control runs each procedure once.
"""
import errno
import gzip
import itertools
import mmap
import os
import shutil
import signal
import subprocess
import urllib.request

from harness.files import read_file, write_file
from harness.mounts import list_mounts
from harness.network import find_free_port
from harness.operator_cluster import run_test
from harness.waiting import wait_until

FORMAT_DIRECTORY = os.path.join(os.path.dirname(__file__), "../../format")


class Procedures:
    """Each run_*() starts and ends with one mount of `pool`."""

    def __init__(self, fixture):
        self.fixture = fixture
        self.metrics_address = f"127.0.0.1:{find_free_port()}"
        self.files = {"usr/tool": b"sealed"}
        os.makedirs(fixture.get_path("base/usr"))
        write_file(fixture.get_path("base/usr/tool"), b"sealed")
        parent = fixture.get_path("mnt")
        self.mount_point = parent + "/pool"
        os.makedirs(self.mount_point)
        subprocess.run(["mount", "--bind", "--make-shared", parent, parent], check=True)
        self.pool = self.create_pool()
        self.mount_pool()

    def create_pool(self):
        options = ("--base", self.fixture.get_path("base"), "--seal=usr", "--force")
        return self.fixture.create_pool("pool", *options, size="32M")

    def mount_pool(self, *options, location=None):
        options += ("--metrics-listen", self.metrics_address)
        self.fixture.mount_pool(location or self.pool, *options, mount_point=self.mount_point)

    def unmount_pool(self, signal_number=signal.SIGTERM):
        self.fixture.daemons[self.mount_point].send_signal(signal_number)
        self.fixture.daemons[self.mount_point].wait()
        self.fixture.unmount_pool(self.mount_point)

    def expect_exit_status(self, expected, *arguments):
        result = self.fixture.run_command(*arguments, check=False)
        assert result.returncode == expected, f"{arguments}: {result}"

    def list_host_indices(self, location):
        return [host["index"] for host in self.fixture.get_status(location)["hosts"]]

    def check_pool(self):
        for name, content in self.files.items():
            assert read_file(f"{self.mount_point}/{name}") == content, f"{name} has changed"
        name = f"file{len(self.files)}"
        self.files[name] = os.urandom(5000)
        write_file(f"{self.mount_point}/{name}", self.files[name])
        assert len(os.listdir(self.mount_point)) == len(self.files), "there are further names"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.metrics_address}/metrics") as response:
            assert b"poolfs_mount_commits_total" in response.read(), "the metrics are missing"
        self.expect_exit_status(0, "fsck", "--data", self.pool)

    def run_restart_after_crash(self):
        self.unmount_pool(signal.SIGKILL)
        self.mount_pool()
        is_recovered = wait_until(lambda: len(self.list_host_indices(self.pool)) == 1, 60)
        assert is_recovered, "the old host record stays"

    def run_fence(self):
        self.unmount_pool()
        url, server = self.fixture.serve_pool(self.pool)
        self.mount_pool(location=url)
        (index,) = self.list_host_indices(url)
        self.unmount_pool(signal.SIGKILL)
        self.expect_exit_status(0, "fence", url, str(index))
        server.terminate()
        server.wait()
        self.mount_pool()

    def run_copy(self):
        self.unmount_pool()
        os.rename(shutil.copy(self.pool, self.pool + ".copy"), self.pool)
        self.mount_pool()

    def run_accept(self):
        copy = shutil.copy(self.pool, self.pool + ".copy")
        self.unmount_pool()
        os.rename(copy, self.pool)
        self.expect_exit_status(1, "mount", self.pool, self.mount_point)
        self.expect_exit_status(4, "fsck", self.pool)
        self.expect_exit_status(0, "fsck", "--accept", self.pool)
        self.mount_pool()

    def run_full_pool(self):
        try:
            write_file(self.mount_point + "/large", b"x" * (32 << 20))
            raise AssertionError("a file with the size of the pool fits")
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
        os.remove(self.mount_point + "/large")

    def run_repair(self):
        content = os.urandom(4096)
        write_file(self.mount_point + "/damaged", content)
        with open(self.pool, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            memory[memory.find(content)] ^= 1
        self.expect_exit_status(1, "fsck", "--data", self.pool)
        self.expect_exit_status(0, "fsck", "--repair", self.pool)

    def run_replace(self):
        predecessor = self.fixture.daemons[self.mount_point]
        self.mount_pool("--replace")
        assert predecessor.wait() == 0, "the old daemon has failed"

    def run_refused_replace(self):
        script = 'cd "$0" && echo && read -r line'
        job = self.fixture.start_program(
            ["sh", "-c", script, self.mount_point],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        job.stdout.readline()
        old_mounts = list_mounts(self.mount_point)
        options = ("--replace", "--replace-timeout=100ms")
        self.expect_exit_status(1, "mount", self.pool, self.mount_point, *options)
        assert list_mounts(self.mount_point) == old_mounts, "the mount has changed"
        job.communicate()

    def run_restore(self):
        self.fixture.export_pool(self.pool)
        self.expect_exit_status(1, "mkfs", self.pool, "--size=32M", "--force")
        self.unmount_pool()
        self.expect_exit_status(1, "mkfs", self.pool, "--size=32M")
        self.fixture.import_pool(self.create_pool(), check=True)
        self.mount_pool()

    def run_upgrade(self):
        self.unmount_pool()
        old_pool = self.fixture.get_path("old-pool")
        write_file(old_pool, gzip.decompress(read_file(FORMAT_DIRECTORY + "/version1.pool.gz")))
        self.expect_exit_status(1, "mount", old_pool, self.mount_point)
        for pool in (old_pool, old_pool, self.pool):
            self.expect_exit_status(0, "upgrade", pool, "--fence-hosts")
        self.expect_exit_status(0, "fsck", old_pool)
        self.mount_pool()


def check_behaviour(fixture):
    procedures = Procedures(fixture)
    names = [name for name in vars(Procedures) if name.startswith("run_")]
    # A de Bruijn sequence, which has each ordered pair of names once.
    sequence = []
    for index, name in enumerate(names):
        sequence += [name, *itertools.chain(*((name, other) for other in names[index + 1:]))]
    previous_name = "mkfs"
    for name in names if fixture.is_control else sequence + names[:1]:
        try:
            getattr(procedures, name)()
            procedures.check_pool()
        except (AssertionError, OSError) as error:
            return f"{name} after {previous_name}: {error}"
        previous_name = name


run_test(check_behaviour, timeout=280)
