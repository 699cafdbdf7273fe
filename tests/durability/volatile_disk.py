"""An ext4 file system on a drive with a volatile write cache.

The drive is a loop device over a FUSE file, so it sees direct and buffered writes alike, and the
flush requests of the kernel. A power loss drops any of the sectors written since the latest flush.
"""
import ctypes
import errno
import mmap
import multiprocessing
import os
import random
import select
import stat
import struct
import subprocess
import time

TIMEOUT_SECONDS = 90
SECTOR_SIZE = 512
BLOCK_SIZE = 4096
MAX_WRITE_SIZE = 1 << 20
IN_HEADER = struct.Struct("<IIQ24x")
(FORGET, GETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC, FLUSH, INIT, INTERRUPT) = (
    2, 3, 14, 15, 16, 17, 18, 20, 25, 26, 36)
CLONE_NEWNS, MNT_DETACH = 0x20000, 2
INIT_FLAGS = 1 << 5 | 1 << 15 | 1 << 22  # FUSE_BIG_WRITES, FUSE_ASYNC_DIO and FUSE_MAX_PAGES.


def wait_until(predicate, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, f"timed out waiting for {description}"
        time.sleep(0.02)


class Drive:
    """Runs in a process of its own, so that it never waits for a user of its file system."""

    def __init__(self, device, commands, size, seed):
        self.device, self.commands, self.random = device, commands, random.Random(seed)
        self.content = mmap.mmap(-1, size)
        self.volatile_writes = []  # The offset, the old bytes and the new bytes.
        self.write_count_at_cut = None  # Later writes are undone, and later flushes ignored.
        self.remaining_request_count = None  # Until the drive stops answering.
        self.is_stalled = self.is_failing = False
        self.read_size = 0
        self.held_reads = None
        self.unreadable_offset = None  # Until it is written.
        self.write_rate = None  # In bytes per second.

    def serve_requests(self):
        # The last process of a mount namespace unmounts ext4 before its descriptors are closed. If
        # that were this process, it would wait for itself.
        library = ctypes.CDLL(None, use_errno=True)
        if library.unshare(CLONE_NEWNS) or library.umount2(b"/dev/shm", MNT_DETACH):
            raise OSError(ctypes.get_errno(), "cannot leave the test's mount namespace")
        while True:
            sources = [self.commands] + ([] if self.is_stalled else [self.device])
            if self.commands in select.select(sources, [], [])[0]:
                name, *arguments = self.commands.recv()
                self.commands.send(getattr(self, name)(*arguments))
                continue
            self.answer_request(os.read(self.device, MAX_WRITE_SIZE + BLOCK_SIZE))

    def answer_request(self, request):
        _, opcode, request_id = IN_HEADER.unpack_from(request)
        if opcode == READ and self.held_reads is not None:
            self.held_reads.append(request)
        elif opcode not in (FORGET, INTERRUPT):
            reply = self.handle_request(opcode, request[IN_HEADER.size:])
            error, body = (reply, b"") if isinstance(reply, int) else (0, reply)
            os.write(self.device, struct.pack("<IiQ", 16 + len(body), -error, request_id) + body)

    def handle_request(self, opcode, body):
        """Returns the reply's body, or an errno."""
        if opcode == INIT:
            return struct.pack("<IIIIHHIIH34x", 7, 31, 0, INIT_FLAGS, 256, 256,
                               MAX_WRITE_SIZE, 1, MAX_WRITE_SIZE // BLOCK_SIZE)
        if opcode == GETATTR:
            mode = stat.S_IFREG | 0o600
            return struct.pack("<Q8xQQ44xII20x", 3600, 1, len(self.content), mode, 1)
        if opcode in (READ, WRITE):
            offset, size = struct.unpack_from("<8xQI", body)
            if self.has_unreadable_sector() and offset <= self.unreadable_offset < offset + size:
                if opcode == READ:
                    return errno.EIO
                self.unreadable_offset = None
            if opcode == READ:
                self.read_size += size
                return self.content[offset:offset + size]
            if self.is_failing:
                return errno.EIO
            if self.write_rate:
                time.sleep(size / self.write_rate)
            self.volatile_writes.append((offset, self.content[offset:offset + size], body[40:]))
            self.content[offset:offset + size] = body[40:]
            if self.remaining_request_count is not None:
                self.stall_after(self.remaining_request_count - 1)
            return struct.pack("<I4x", size)
        if opcode == FSYNC and self.write_count_at_cut is None:
            self.volatile_writes.clear()
        empty_replies = {OPEN: bytes(16), STATFS: bytes(80), RELEASE: b"", FSYNC: b"", FLUSH: b""}
        return empty_replies.get(opcode, errno.ENOSYS)

    def stall_after(self, write_count):
        """With None, the drive answers again."""
        self.remaining_request_count = write_count
        self.is_stalled = write_count == 0

    def get_stalled(self):
        return self.is_stalled

    def hold_reads(self):
        self.held_reads = []

    def release_reads(self):
        requests, self.held_reads = self.held_reads, None
        for request in requests:
            self.answer_request(request)

    def get_read_size(self):
        return self.read_size

    def make_unreadable(self, content):
        self.unreadable_offset = self.content.find(content, 0)
        assert self.unreadable_offset >= 0

    def has_unreadable_sector(self):
        return self.unreadable_offset is not None

    def set_write_rate(self, write_rate):
        self.write_rate = write_rate

    def set_failing(self, is_failing):
        self.is_failing = is_failing

    def cut_power(self):
        """The drive answers again, so that its file system can be unmounted."""
        self.write_count_at_cut = len(self.volatile_writes)
        self.stall_after(None)

    def restore_power(self):
        """Returns the number of dropped sectors."""
        for offset, old_bytes, _ in reversed(self.volatile_writes):
            self.content[offset:offset + len(old_bytes)] = old_bytes
        drop_probability, dropped_count = self.random.choice([1, 0.5, 0.5, 0.02]), 0
        for offset, _, new_bytes in self.volatile_writes[:self.write_count_at_cut]:
            # ext4 requires an atomic write of its superblock.
            size = BLOCK_SIZE if offset == 0 else SECTOR_SIZE
            for start in range(0, len(new_bytes), size):
                sector = new_bytes[start:start + size]
                if self.random.random() < drop_probability:
                    dropped_count += 1
                else:
                    self.content[offset + start:offset + start + len(sector)] = sector
        self.volatile_writes, self.write_count_at_cut = [], None
        self.is_failing = False
        return dropped_count


class VolatileDisk:
    """Create each before the process has threads. `directory` is below /dev/shm."""

    def __init__(self, directory, size, seed):
        self.drive_path, self.directory = directory + ".drive", directory
        os.mkdir(directory)
        os.close(os.open(self.drive_path, os.O_CREAT | os.O_WRONLY))
        device = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={device},rootmode={stat.S_IFREG:o},user_id=0,group_id=0,allow_other"
        library = ctypes.CDLL(None, use_errno=True)
        if library.mount(b"drive", self.drive_path.encode(), b"fuse.drive", 0, options.encode()):
            raise OSError(ctypes.get_errno(), f"cannot mount {self.drive_path}")
        self.commands, drive_commands = multiprocessing.Pipe()
        multiprocessing.get_context("fork").Process(
            target=lambda: Drive(device, drive_commands, size, seed).serve_requests(), daemon=True
        ).start()
        os.close(device)
        subprocess.run(["mkfs.ext4", "-qF", "-b", str(BLOCK_SIZE), "-m", "0", "-N", "64", "-E",
                        "nodiscard,assume_storage_prezeroed=1", self.drive_path], check=True)
        self.mount_file_system()

    def send_command(self, *command):
        """Calls a method of the Drive."""
        self.commands.send(command)
        return self.commands.recv()

    def mount_file_system(self):
        subprocess.run(["mount", "-t", "ext4", "-o", "loop,errors=continue", self.drive_path,
                        self.directory], check=True)

    def enable_concurrent_requests(self):
        """Otherwise the loop device waits for each request before it sends the next one."""
        device = subprocess.check_output(["findmnt", "-no", "SOURCE", self.directory], text=True)
        subprocess.run(["losetup", "--direct-io=on", device.strip()], check=True)

    def unmount_file_system(self):
        # Any reader of /proc can keep the mappings of an ended process for a moment.
        wait_until(lambda: subprocess.run(["umount", self.directory]).returncode == 0, "umount")

    def reboot_machine(self):
        """Follows the command cut_power. Returns the number of dropped sectors."""
        self.unmount_file_system()
        dropped_count = self.send_command("restore_power")
        self.mount_file_system()
        return dropped_count
