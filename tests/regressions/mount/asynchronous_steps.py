"""Submits single AIO and io_uring requests, and delays the requests of a mount."""
import ctypes
import errno
import mmap
import os
import signal
import struct
import time

from harness.verdict import SetupError

libc = ctypes.CDLL(None, use_errno=True)
IORING_OP_WRITE, IORING_OP_FTRUNCATE, IOSQE_ASYNC = 23, 55, 16


def call_kernel(number, *arguments):
    result = libc.syscall(number, *map(ctypes.c_long, arguments))
    if result < 0:
        raise SetupError(f"system call {number} gives {errno.errorcode[ctypes.get_errno()]}")
    return result


def delay_requests(cluster, host_index):
    """Pauses the host for a second."""

    def resume_later():
        time.sleep(1)
        os.kill(cluster.daemons[host_index].pid, signal.SIGCONT)

    cluster.start_child(resume_later)
    cluster.pause_host(host_index)
    time.sleep(0.1)


class AioWrite:
    def __init__(self, descriptor, data, offset):
        self.context, self.buffer = ctypes.c_long(), ctypes.create_string_buffer(data)
        call_kernel(206, 1, ctypes.addressof(self.context))
        address = ctypes.addressof(self.buffer)
        block = ctypes.create_string_buffer(
            struct.pack("16xH2xIQQq16x", 1, descriptor, address, len(data), offset)
        )
        pointer = ctypes.c_long(ctypes.addressof(block))
        call_kernel(209, self.context.value, 1, ctypes.addressof(pointer))

    def wait_for_result(self):
        event = (ctypes.c_long * 4)()
        call_kernel(208, self.context.value, 1, 1, ctypes.addressof(event), 0)
        return event[2]


class Ring:
    """An io_uring of one entry, whose requests run in a worker."""

    def __init__(self):
        self.parameters = (ctypes.c_uint32 * 30)()
        self.descriptor = call_kernel(425, 1, ctypes.addressof(self.parameters))
        self.words = memoryview(mmap.mmap(self.descriptor, 4096)).cast("i")
        self.entries = mmap.mmap(self.descriptor, 64, offset=0x10000000)

    def run_request(self, opcode, descriptor, offset, data=b"", flags=0):
        buffer = ctypes.create_string_buffer(data)
        address = ctypes.addressof(buffer) if data else 0
        self.entries[:] = struct.pack(
            "BB2xiQQII32x", opcode, IOSQE_ASYNC, descriptor, offset, address, len(data), flags
        )
        tail, head, completions = (self.parameters[index] // 4 for index in (11, 20, 25))
        self.words[tail] += 1
        call_kernel(426, self.descriptor, 1, 1, 1, 0, 0)
        result = self.words[completions + self.words[head] % 2 * 4 + 2]
        self.words[head] += 1
        return result

    def run_with_retry(self, *arguments):
        """The documents permit one EAGAIN."""
        result = self.run_request(*arguments)
        return self.run_request(*arguments) if result == -errno.EAGAIN else result
