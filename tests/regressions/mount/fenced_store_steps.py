"""A remote host is fenced while a mapping of it has an unsaved store."""
import ctypes
import mmap
import os

from harness.files import write_file
from harness.verdict import SetupError

PAGE_SIZE = 4096
FILE_SIZE = 2 * PAGE_SIZE


class FencedMapping:
    """Has no descriptor, whose close in a child process would save the store."""

    def __init__(self, cluster, should_fence):
        self.path, self.remote_path = (
            f"{mount}/file" for mount in cluster.start_hosts(2, ["--lease", "2s"])
        )
        write_file(self.remote_path, b"." * FILE_SIZE)
        self.libc = ctypes.CDLL(None)
        self.libc.mmap.restype = ctypes.c_void_p
        descriptor, protection = os.open(self.path, os.O_RDWR), mmap.PROT_READ | mmap.PROT_WRITE
        self.address = self.libc.mmap(
            None, FILE_SIZE, protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)
        )
        os.close(descriptor)
        if self.address == ctypes.c_void_p(-1).value:
            raise SetupError("mmap() failed")
        self.libc.madvise(ctypes.c_void_p(self.address), FILE_SIZE, mmap.MADV_RANDOM)
        ctypes.memmove(self.address, b"A", 1)
        if should_fence:
            cluster.fence_paused_host(0)

    def load_from_second_page(self):
        return ctypes.string_at(self.address + PAGE_SIZE, 1)

    def try_msync(self):
        return self.libc.msync(ctypes.c_void_p(self.address), FILE_SIZE, 4) == 0  # MS_SYNC

    def write_remotely(self, offset, content):
        descriptor = os.open(self.remote_path, os.O_WRONLY)
        os.pwrite(descriptor, content, offset)
        os.close(descriptor)
