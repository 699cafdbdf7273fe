"""A ring of durable servers with one VolatileDisk for each machine. Needs its own namespaces."""
import contextlib
import fcntl
import json
import mmap
import os
import signal
import struct
import subprocess
import tempfile

from harness.files import try_read_file, write_file
from harness.verdict import SetupError, get_binary
from harness.waiting import wait_or_fail, wait_until
from harness.volatile_disk import VolatileDisk

INITIAL_MACHINE_COUNT = 3
BLOCK_SIZE = 4096
FIBMAP = 1
LOG_RING_OFFSET = 2 * BLOCK_SIZE
GROUP_HEADER = struct.Struct("<8xQQ")  # The position and the size follow the checksum.


class DiskRing:
    """With three partitions, machine K has member K in `pool`, and member K - 1 in `pool.1`."""

    def __init__(self, pool_size="96M", disk_size=400 << 20, disk_count=INITIAL_MACHINE_COUNT,
                 partition_count=3, server_options=("--threads", "2"), file_system="ext4"):
        self.binary = get_binary()
        self.directory = tempfile.mkdtemp(prefix="disk-ring-", dir="/dev/shm")
        self.disks = [VolatileDisk(f"{self.directory}/disk{index}", disk_size, index, file_system)
                      for index in range(disk_count)]
        self.addresses = [f"127.0.0.1:{24000 + 100 * index}" for index in range(disk_count)]
        self.url = "tcp://" + "+".join(self.addresses[:INITIAL_MACHINE_COUNT])
        self.server_options = ["--size", pool_size, "--partitions", str(partition_count),
                               "--max-hosts", "8", "--temporary", *server_options]
        self.servers, self.daemons, self.contents = {}, [], {}
        self.command_prefix = []  # Of start_process().

    def get_path(self, index, name="pool"):
        return f"{self.disks[index].directory}/{name}"

    def start_process(self, name, *arguments):
        with open(f"{self.directory}/{name}.log", "a") as log:
            return subprocess.Popen([*self.command_prefix, self.binary, *arguments], stdout=log,
                                    stderr=log)

    def read_log(self, name):
        with open(f"{self.directory}/{name}.log") as log:
            return log.read()

    def clear_server_logs(self):
        for index in self.servers:
            os.truncate(f"{self.directory}/server{index}.log", 0)

    def run_command(self, *arguments):
        return subprocess.run([self.binary, *arguments], capture_output=True, text=True, timeout=90)

    def start_server(self, index):
        self.servers[index] = self.start_process(
            f"server{index}", "serve", self.get_path(index), "--machines",
            ",".join(self.addresses[:INITIAL_MACHINE_COUNT]), "--this-machine",
            self.addresses[index], *self.server_options)

    def start_servers(self):
        for index in list(self.servers) or range(INITIAL_MACHINE_COUNT):
            self.start_server(index)

    def create_single_pool(self):
        """For a ring with one disk."""
        result = self.run_command("mkfs", self.get_path(0), "--size", "96M", "--max-hosts", "8")
        if result.returncode != 0:
            raise SetupError(result.stderr)

    def start_single_server(self):
        """Returns False if the server exits."""
        server = self.servers[0] = self.start_process("server0", "serve", self.get_path(0),
                                                      "--listen", self.addresses[0])
        wait_or_fail(lambda: server.poll() is not None
                     or self.run_command("status", self.url).returncode == 0, 40, "the server")
        return server.poll() is None

    def stop_servers(self):
        """Stops all mounts and servers cleanly."""
        self.unmount_pool()
        for server in self.servers.values():
            server.terminate()
        if any(server.wait() != 0 for server in self.servers.values()):
            raise SetupError("a server has not stopped with status 0")

    def is_redundant(self):
        status = json.loads(self.run_command("status", "--json", self.url).stdout or "{}")
        return "hosts" in status and all(member["is_redundant"] for member in status["members"])

    def wait_for_redundancy(self, timeout=25):
        return wait_until(self.is_redundant, timeout, 0.1)

    def start_pool(self):
        self.start_servers()
        wait_or_fail(self.is_redundant, 60, "the redundancy of the pool", 0.1)

    def mount_pool(self):
        """Returns the mount point, or None if the mount fails."""
        mount_point = tempfile.mkdtemp(prefix="mount-", dir=self.directory)
        daemon = self.start_process("mount", "mount", "--foreground", self.url, mount_point)
        self.daemons.append(daemon)
        wait_until(lambda: os.path.ismount(mount_point) or daemon.poll() is not None, 25)
        return mount_point if os.path.ismount(mount_point) else None

    def unmount_pool(self):
        while self.daemons:
            daemon = self.daemons.pop()
            daemon.terminate()
            daemon.wait()

    def add_files(self, file_count, size):
        """Writes the files through a new mount, into a cache tree, which uses all partitions."""
        mount_point = self.mount_pool()
        result = self.run_command("cache", "create", f"{mount_point}/cache", "--max-size", "100%")
        if result.returncode != 0:
            raise SetupError(result.stderr)
        for name in (f"cache/file{index}" for index in range(file_count)):
            self.contents[name] = os.urandom(size)
            write_file(f"{mount_point}/{name}", self.contents[name])
        self.unmount_pool()

    def count_lost_files(self):
        """Returns the number of confirmed files that a new mount cannot read."""
        mount_point = self.mount_pool()
        return sum(mount_point is None or try_read_file(f"{mount_point}/{name}") != content
                   for name, content in self.contents.items())

    def cut_power(self, indexes):
        """Stops these machines at one instant, and drops their unsynchronized writes."""
        for index in indexes:
            self.servers[index].send_signal(signal.SIGSTOP)
        for index in indexes:
            self.disks[index].send_command("cut_power")
            self.servers[index].kill()
        for index in indexes:
            self.servers[index].wait()
            self.disks[index].reboot_machine()

    def replace_machine(self, index):
        """Kills the server, and starts it on an empty disk."""
        self.servers[index].kill()
        self.servers[index].wait()
        for name in set(os.listdir(self.disks[index].directory)) - {"lost+found"}:
            os.unlink(self.get_path(index, name))
        self.start_server(index)

    def promote_if_needed(self):
        """Applies the documented remedy for a lost file, unless the pool resumes by itself."""
        if not self.wait_for_redundancy(timeout=10):
            result = self.run_command("promote", "--force", self.url)
            print(result.stdout + result.stderr, end="")
            self.wait_for_redundancy(timeout=10)

    def fill_disks(self):
        """Another program takes the free space of every file system."""
        for index in range(len(self.disks)):
            descriptor = os.open(self.get_path(index, "other_data"), os.O_WRONLY | os.O_CREAT)
            offset = 0
            for size in (1 << 20, 4096):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(descriptor, offset, size)
                        offset += size
            os.fsync(descriptor)
            os.close(descriptor)

    def damage_last_file(self, index, image_name):
        """Damages the file whose first block is last in a stopped replica, and returns its name."""
        names = {content[:64]: name for name, content in self.contents.items()}
        with open(self.get_path(index, image_name), "r+b") as file:
            with mmap.mmap(file.fileno(), 0) as image:
                offset = max(offset for offset in range(0, len(image), BLOCK_SIZE)
                             if image[offset:offset + 64] in names)
                name = names[image[offset:offset + 64]]
                image[offset:offset + 8] = b"damaged!"
        return name

    def find_last_group(self, index):
        """Returns the offset of the last group with an entry, in a log that has not wrapped."""
        with open(self.get_path(index, ".pool.log"), "rb") as log:
            ring = log.read()[LOG_RING_OFFSET:]
        groups = ((*GROUP_HEADER.unpack_from(ring, offset), offset)
                  for offset in range(0, len(ring), BLOCK_SIZE))
        return LOG_RING_OFFSET + max(offset for position, size, offset in groups
                                     if position == offset and size > GROUP_HEADER.size)

    def make_block_unreadable(self, index, name, offset):
        """The block of a stopped server's file gives EIO until it is written."""
        with open(self.get_path(index, name), "rb") as file:
            reply = fcntl.ioctl(file, FIBMAP, struct.pack("i", offset // BLOCK_SIZE))
        block_index = struct.unpack("i", reply)[0]
        if block_index == 0:
            raise SetupError(f"{name} has no written block at offset {offset}")
        self.disks[index].unmount_file_system()
        self.disks[index].send_command("set_unreadable_offset", block_index * BLOCK_SIZE)
        self.disks[index].mount_file_system()
