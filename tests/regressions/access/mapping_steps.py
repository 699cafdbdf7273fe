"""Leaves a file's write-back in progress. Before Linux 6.16, munmap() does not wait for it."""
import ctypes
import os

from harness.system_calls import libc
from harness.verdict import SetupError

libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def create_filled_mapping(path, size, stride=4096):
    """Returns the address of a mapping with a page of "x" every `stride` bytes. Closes the file."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o644)
    os.ftruncate(descriptor, size)
    address = libc.mmap(None, size, 3, 1, descriptor, 0)
    if address == ctypes.c_void_p(-1).value:
        raise SetupError(f"mmap gives errno {ctypes.get_errno()}; MAP_SHARED needs Linux 6.6")
    os.close(descriptor)
    for offset in range(0, size, stride):
        ctypes.memset(address + offset, ord("x"), 4096)
    return address
