"""Runs a pool of two members, of which some have a second copy through `serve --peer`."""
import os
import time

from harness.network import find_port_pair
from harness.ring_cluster import Ring
from harness.verdict import get_binary, run_with_cluster


class PeerLayout(Ring):
    def start_members(self, replicated_members):
        arbiter = f"127.0.0.1:{find_port_pair()}"
        self.servers["arbiter"] = self.start_process("arbiter", "arbiter", "--listen", arbiter)
        options = ("--size", "192M", "--partitions", "2", "--max-hosts", "8")
        result = self.run_command("mkfs", self.directory + "/pool", *options)
        assert result.returncode == 0, result.stderr
        os.rename(self.directory + "/pool", self.get_pool_path(0))
        member_urls = []
        for index in range(2):
            path, port = self.get_pool_path(index), find_port_pair()
            addresses = [f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"]
            copy_count = 2 if index in replicated_members else 1
            for copy in range(copy_count):
                options = (
                    "--peer",
                    addresses[1 - copy],
                    "--arbiter",
                    arbiter,
                    "--failover-timeout",
                    "5s",
                )
                self.servers[index, copy] = self.start_process(
                    f"server{index}.{copy}",
                    "serve",
                    path + ".1" * copy,
                    "--listen",
                    addresses[copy],
                    "--threads",
                    "2",
                    *(options if copy_count == 2 else ()),
                )
            member_urls.append("+".join(addresses[:copy_count]))
            name, text = (
                (f"server{index}.1", "has caught up")
                if copy_count == 2
                else (f"server{index}.0", "listening")
            )
            deadline = time.monotonic() + 30
            while text not in self.read_log(name, 1000):
                assert time.monotonic() < deadline, self.read_log(name)
                time.sleep(0.05)
        self.url = "tcp://" + ",".join(member_urls)


def run_test(test):
    """`test(layout, is_control)` returns a description of the bug, or None."""
    run_with_cluster(lambda: PeerLayout(get_binary(), 0), test, 110)
