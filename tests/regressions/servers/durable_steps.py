"""Steps of the scripts about durable servers, which use the disks of tests/durability."""
import os
import signal
import sys

from harness.files import try_read_file, write_file
from harness.verdict import exit_with_verdict, get_binary, is_control_run

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../durability"))
from durable_pool import DurablePool  # noqa: E402


class ScriptPool(DurablePool):
    def __init__(self, layout, **options):
        super().__init__(get_binary(), layout, seed=1, **options)
        self.contents = {}

    def start_pool(self):
        self.start_servers()
        self.wait_for_redundancy()

    def stop_servers(self, signal_number):
        """SIGKILL ends all servers before any of them can notice that."""
        for number in [signal.SIGSTOP] * (signal_number == signal.SIGKILL) + [signal_number]:
            for server in self.servers:
                server.send_signal(number)
        for server in self.servers:
            server.wait()

    def add_files(self, mount_point, prefix, file_count, size=5000):
        for name in (f"{prefix}{index}" for index in range(file_count)):
            self.contents[name] = os.urandom(size)
            write_file(f"{mount_point}/{name}", self.contents[name])

    def add_uncached_files(self):
        """Only the image on each drive has the content of these files."""
        self.add_files(self.mount_pool(self.url), "file", 10, 20_000)
        self.stop_servers(signal.SIGTERM)
        for index, disk in enumerate(self.disks):
            # The log has the content too, and is not needed after a clean stop.
            with open(self.get_log_path(index), "r+b") as log:
                log.write(bytes(os.path.getsize(log.name)))
            disk.unmount_file_system()
            disk.mount_file_system()
        self.start_pool()

    def describe_lost_files(self):
        """Returns None if a new mount has every confirmed file."""
        mount_point = self.mount_pool(self.url)
        lost_count = sum(try_read_file(f"{mount_point}/{name}") != content
                         for name, content in self.contents.items())
        return f"{lost_count} confirmed files are lost" if lost_count else None


def run_test(test, layout, **options):
    """`test(pool, is_control)` returns a description of the bug, or None."""

    def find_bug():
        pool = ScriptPool(layout, **options)
        pool.start_pool()
        return test(pool, is_control_run())

    exit_with_verdict(find_bug, 280)
