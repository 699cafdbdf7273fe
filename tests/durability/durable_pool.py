"""Servers whose files are on volatile disks, one running mount, and clients that know each file."""
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time

# run-isolated sets PYTHONPATH, but a script imports this module before ensure_isolation().
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../support/python"))
from harness.volatile_disk import TIMEOUT_SECONDS, VolatileDisk, wait_until  # noqa: E402

LAYOUTS = ("single", "pair", "ring")
DISK_SIZE = 512 << 20
KEYS_PER_CLIENT = 24


def ensure_isolation(timeout_seconds):
    """Runs this script again in namespaces of its own, which end with all its processes."""
    if os.geteuid() != 0 or not os.path.exists("/dev/loop-control"):
        print("skipped: needs root and loop devices")
        sys.exit(77)
    if "TEST_EVIDENCE_DIRECTORY" not in os.environ:
        runner = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../support/run-isolated")
        os.execv(runner, [runner, "--timeout", str(timeout_seconds), *sys.argv])


class Client(threading.Thread):
    """Replaces and removes the files of one directory. No call may fail."""

    def __init__(self, directory, seed):
        super().__init__(daemon=True)
        self.directory, self.random = directory, random.Random(seed)
        self.contents, self.lock = {}, threading.Lock()
        self.change_count, self.error, self.is_paused = 0, None, False
        os.mkdir(directory)

    def run(self):
        try:
            while True:
                if self.is_paused:
                    time.sleep(0.01)
                    continue
                with self.lock:
                    if not self.is_paused:
                        self.change_file()
                        self.change_count += 1
        except (OSError, AssertionError) as error:
            self.error = error

    def change_file(self):
        name = str(self.random.randrange(KEYS_PER_CLIENT))
        if name in self.contents:
            self.check_file(name)
        if name in self.contents and self.random.random() < 0.2:
            os.unlink(f"{self.directory}/{name}")
            del self.contents[name]
            return
        content = self.random.randbytes(self.random.randrange(self.random.choice([500, 400_000])))
        with open(f"{self.directory}/new", "wb") as file:
            file.write(content)
        os.rename(f"{self.directory}/new", f"{self.directory}/{name}")
        self.contents[name] = content

    def check_file(self, name):
        with open(f"{self.directory}/{name}", "rb") as file:
            assert file.read() == self.contents[name], f"{file.name} has wrong bytes"

    def check_files(self):
        assert set(os.listdir(self.directory)) == set(self.contents), f"{self.directory} differs"
        for name in self.contents:
            self.check_file(name)


class DurablePool:
    """Needs a network and a mount namespace of its own."""

    def __init__(self, binary, layout, seed, pool_size="96M", disk_size=DISK_SIZE,
                 server_options=()):
        self.server_options = server_options
        self.binary, self.layout, self.clients, self.mounts = binary, layout, [], []
        self.directory = tempfile.mkdtemp(prefix="durability-", dir="/dev/shm")
        disk_count = LAYOUTS.index(layout) + 1
        self.disks = [VolatileDisk(f"{self.directory}/disk{index}", disk_size, seed + index)
                      for index in range(disk_count)]
        self.addresses = [f"127.0.0.1:{24000 + 100 * index}" for index in range(3)]
        self.url = "tcp://" + "+".join(self.addresses[:disk_count])
        self.servers = [None] * (1 if layout == "single" else 3)
        if layout != "ring":
            self.run_checked("mkfs", self.get_path(0), "--size", pool_size, "--max-hosts", "8",
                             "--max-entries", "2000")

    def get_path(self, index):
        return self.disks[index].directory + "/pool"

    def get_log_path(self, index):
        return self.disks[index].directory + "/.pool.log"

    def run_command(self, *arguments):
        return subprocess.run([self.binary, *arguments], capture_output=True, text=True,
                              timeout=TIMEOUT_SECONDS)

    def run_checked(self, *arguments):
        result = self.run_command(*arguments)
        assert result.returncode == 0, f"{arguments}: {result.stdout}{result.stderr}"
        return result.stdout

    def start_process(self, name, *arguments):
        with open(f"{self.directory}/{name}.log", "a") as log:
            return subprocess.Popen([self.binary, *arguments], stdout=log, stderr=log)

    def read_log(self, name):
        with open(f"{self.directory}/{name}.log") as log:
            return log.read()

    def list_server_arguments(self, index):
        address = self.addresses[index]
        if index >= len(self.disks):
            return ["arbiter", "--listen", address]
        return ["serve", self.get_path(index), "--threads", "2", *self.server_options] + {
            "single": ["--listen", address],
            "pair": ["--listen", address, "--peer", self.addresses[1 - index], "--arbiter",
                     self.addresses[2]],
            "ring": ["--machines", ",".join(self.addresses), "--this-machine", address,
                     "--partitions", "3", "--size", "192M", "--max-hosts", "8", "--temporary"],
        }[self.layout]

    def start_server(self, index):
        self.servers[index] = self.start_process(f"server{index}",
                                                 *self.list_server_arguments(index))

    def start_servers(self):
        for index in range(len(self.servers)):
            self.start_server(index)

    def fetch_status(self):
        return json.loads(self.run_command("status", "--json", self.url).stdout or "{}")

    def find_replica(self, role):
        replicas = self.fetch_status()["members"][0]["replicas"]
        address = next(item["address"] for item in replicas if item["role"] == role)
        return self.addresses.index(address)

    def wait_for_redundancy(self):
        def is_redundant():
            assert all(server.poll() is None for server in self.servers), "a server has exited"
            status = self.fetch_status()
            return "hosts" in status and all(
                member["is_redundant"] for member in status.get("members", []))

        wait_until(is_redundant, "all copies")

    def mount_pool(self, *arguments):
        mount_point = tempfile.mkdtemp(prefix="mount-", dir=self.directory)
        self.mounts.append(
            self.start_process("mount", "mount", "--foreground", *arguments, mount_point))
        wait_until(lambda: os.path.ismount(mount_point), "the mount")
        return mount_point

    def start_clients(self, seed, client_count=4):
        mount_point = self.mount_pool(self.url, "--reconnect-timeout", "never")
        self.clients = [Client(f"{mount_point}/client{index}", seed + index)
                        for index in range(client_count)]
        for client in self.clients:
            client.start()

    def wait_for_changes(self, change_count=2):
        """Until each client has made `change_count` further changes."""
        for client, old_count in [(client, client.change_count) for client in self.clients]:
            wait_until(lambda: client.error or client.change_count >= old_count + change_count,
                       "a client's changes")
            assert client.error is None, f"a call has failed: {client.error}"

    def check_pool(self):
        self.wait_for_changes()
        self.wait_for_redundancy()
        self.set_paused(True)
        for client in self.clients:
            client.check_files()
        self.run_checked("fsck", "--data", self.url)
        self.set_paused(False)

    def set_paused(self, is_paused):
        """Returns once no paused client is in a call."""
        for client in self.clients:
            client.is_paused = is_paused
            with client.lock:
                pass

    def cut_power(self):
        """Of all machines, at once. Returns the number of dropped sectors."""
        for disk in self.disks:
            disk.send_command("stall_after", 0)
        for server in self.servers:
            server.kill()
        for disk in self.disks:
            disk.send_command("cut_power")
        for server in self.servers:
            server.wait()
        return sum(disk.reboot_machine() for disk in self.disks)
