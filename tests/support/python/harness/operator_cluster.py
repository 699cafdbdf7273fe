"""Any number of pools, servers and mounts, for the tests of the administration commands."""
import json
import os
import shutil
import signal
import tempfile

from harness.cluster import Cluster
from harness.files import read_file, write_file
from harness.mounts import detach_mount, enter_private_mount_namespace
from harness.network import find_free_port
from harness.processes import stop_process
from harness.verdict import SetupError, get_binary, is_control_run, run_with_cluster
from harness.waiting import wait_until


class OperatorCluster(Cluster):
    """Runs in a private mount namespace, so no mount outlives the test."""

    def __init__(self, binary, command_timeout):
        enter_private_mount_namespace()
        super().__init__(binary)
        self.command_timeout, self.is_control = command_timeout, is_control_run()
        self.daemons = {}
        self.cluster = None

    def start_poolfs(self, *arguments, binary=None, **options):
        """Gives the process a log of its own, whose path is its attribute `log_path`."""
        command = [binary or self.binary, *arguments]
        return self.start_logged_program(f"process{len(self.processes)}", command, **options)

    def create_pool(self, name, *options, size="128M", binary=None):
        self.run_command("mkfs", self.get_path(name), "--size", size, *options, binary=binary)
        return self.get_path(name)

    def serve_pool(self, pool, port=None, binary=None):
        address = f"127.0.0.1:{port or find_free_port()}"
        server = self.start_poolfs("serve", pool, "--listen", address, binary=binary)
        if not wait_until(lambda: b"listening on" in read_file(server.log_path)):
            raise SetupError(f"the server did not start: {read_file(server.log_path)}")
        return f"tcp://{address}", server

    def mount_pool(self, pool, *options, mount_point=None, binary=None):
        mount_point = mount_point or tempfile.mkdtemp(prefix="mount-", dir=self.directory)
        if "--fuse-transport" not in options:
            options += ("--fuse-transport", "dev")
        daemon = self.start_poolfs(
            "mount", pool, mount_point, "--foreground", *options, binary=binary
        )
        self.daemons[mount_point] = daemon

        def is_ready():
            return b"mounted " in read_file(daemon.log_path)

        wait_until(lambda: is_ready() or daemon.poll() is not None, 20)
        if not is_ready():
            raise SetupError(f"{pool} is not mounted: {read_file(daemon.log_path)}")
        return mount_point

    def unmount_pool(self, mount_point, signal_number=signal.SIGTERM):
        stop_process(self.daemons.pop(mount_point), signal_number)
        detach_mount(mount_point)

    def start_cluster(self, *options):
        self.cluster = self.get_path("farm")
        self.run_command("cluster", "up", self.cluster, *options)
        return self.cluster

    def export_pool(self, pool, *options, name="backup.tar", check=True):
        with open(self.get_path(name), "wb") as stream:
            return self.run_command("export", pool, *options, stdout=stream, check=check)

    def import_pool(self, pool, name="backup.tar", check=False):
        with open(self.get_path(name), "rb") as stream:
            return self.run_command("import", pool, stdin=stream, check=check)

    def get_status(self, pool):
        return json.loads(self.run_command("status", pool, "--json").stdout)

    def list_images(self, pool):
        report = json.loads(self.run_command("image", "list", pool, "--json").stdout)
        return {image["path"]: image for image in report["images"]}

    def add_image(self, pool, path, contents):
        """`contents` maps the path of each regular file to its bytes."""
        source = tempfile.mkdtemp(prefix="source-", dir=self.directory)
        os.chmod(source, 0o755)
        for name, content in contents.items():
            os.makedirs(os.path.dirname(f"{source}/{name}"), exist_ok=True)
            write_file(f"{source}/{name}", content)
            os.chmod(f"{source}/{name}", 0o755)
        self.run_command("image", "add", pool, path, source)
        shutil.rmtree(source)

    def remove_image(self, pool, path, *options, timeout="50s"):
        arguments = ("image", "remove", pool, path, "--timeout", timeout, *options)
        return self.run_command(
            *arguments, *(() if "--idle" in options else ("--idle", "0")), check=False
        )

    def create_image_directory(self, mount_point):
        os.mkdir(f"{mount_point}/images")
        self.run_command("pin", f"{mount_point}/images")

    def count_live_blocks(self, pool):
        """Returns the data blocks that belong to a file, including a removed one."""
        while True:
            report = json.loads(self.run_command("fsck", pool, "--json", check=False).stdout)
            assert not report["errors"], report["errors"]
            if report["is_exact"]:
                blocks = report["heaps"]["data_blocks"]
                return blocks["live"] + blocks["orphaned"]

    def remove_all(self):
        if self.cluster:
            self.run_command("cluster", "down", self.cluster, check=False)
        super().remove_all()


def run_test(test, timeout=110, command_timeout=60):
    """`test(cluster)` returns a description of the bug, or None. The verdict has one line."""

    def find_bug(cluster, _):
        bug = test(cluster)
        return bug and " ".join(str(bug).split())

    run_with_cluster(lambda: OperatorCluster(get_binary(), command_timeout), find_bug, timeout)
