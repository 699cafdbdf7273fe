"""Runs a pool of two members, of which some have a second copy through `serve --peer`."""
import os
import signal
import sys
import time
import traceback

from replication_harness import Ring, find_port_pair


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

    def raise_timeout(*_):
        raise RuntimeError("the test exceeded 110 s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(110)
    layout = PeerLayout(os.path.abspath(sys.argv[1]), 0)
    try:
        failure = test(layout, "--control" in sys.argv)
        status, verdict = (1, "BUG: " + failure) if failure else (0, "OK")
    except Exception as error:
        traceback.print_exc()
        status, verdict = 2, f"SET-UP FAILED: {error}"
    finally:
        signal.alarm(0)
        layout.remove_ring()
    print(verdict)
    sys.exit(status)
