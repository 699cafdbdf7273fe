"""Workloads in which several processes use one file at the same time."""
import fcntl
import os
import struct
import time

from private_files import PAGE_SIZE, PUNCH_HOLE, Mapping, check_status, libc

SLOT_SIZE, SLOT_PAGE_COUNT, LOCK_RANGE_SIZE = 64, 24, 16


class SlotWriter:
    """Owns one slot in several pages of private/slots, and must always find its last confirmed
    value there.

    Only host 0 maps the file for writing. Its writers share their pages, and those of other hosts
    use the pages in between.
    """

    def __init__(self, client):
        self.client, self.random, self.host = client, client.random, client.host
        self.offsets = [
            page * PAGE_SIZE + client.client_id % (PAGE_SIZE // SLOT_SIZE) * SLOT_SIZE
            for page in range(int(self.host > 0), SLOT_PAGE_COUNT, 2)
        ]
        self.values, self.descriptor, self.mapping, self.open_time = (
            {},
            None,
            None,
            time.monotonic(),
        )

    def call(self, operation, arguments, function):
        error, result = self.client.record_call(
            "aux", f"slot_{operation}", [*arguments, self.open_time], function
        )
        if error:
            self.release_resources()
        return error, result

    def release_resources(self):
        if self.mapping:
            self.mapping.unmap_pages()
        if self.descriptor is not None:
            self.client.close_quietly(self.descriptor)
        self.descriptor = self.mapping = None

    def open_file(self):
        self.descriptor = os.open(
            self.client.get_path("private/slots"), os.O_WRONLY if self.host else os.O_RDWR
        )
        self.mapping = (
            None if self.host else Mapping(self.descriptor, SLOT_PAGE_COUNT * PAGE_SIZE, True)
        )

    def write_slot(self, offset, method):
        value = 0 if method == "punch" else self.client.make_number()
        data = struct.pack("<Q", value) * (SLOT_SIZE // 8)

        def store_value():
            self.mapping.store_bytes(offset, data)
            time.sleep(self.random.choice([0, 0, 0.001, 0.005]))
            self.mapping.sync_pages()

        self.values.pop(offset, None)
        if not self.call(
            method,
            [offset, value],
            {
                "store": store_value,
                "pwrite": lambda: os.pwrite(self.descriptor, data, offset),
                "punch": lambda: check_status(
                    libc.fallocate(self.descriptor, PUNCH_HOLE, offset, SLOT_SIZE)
                ),
            }[method],
        )[0]:
            self.values[offset] = value

    def verify_slot(self, offset, method):
        def read_slot():
            if method == "load":
                data = self.mapping.load_bytes(SLOT_SIZE, offset)
            else:
                with open(self.client.get_path("private/slots"), "rb", buffering=0) as file:
                    data = os.pread(file.fileno(), SLOT_SIZE, offset)
            return sorted({word for word, in struct.iter_unpack("<Q", data)})

        if method != "load":
            self.client.choose_host()
        if self.call("verify", [[self.values[offset]], offset, method], read_slot)[1] != [
            self.values[offset]
        ]:
            del self.values[offset]
        self.client.host = self.host

    def resize_tail(self):
        """Changes only what follows the slots."""
        size = SLOT_PAGE_COUNT * PAGE_SIZE + self.random.randrange(3 * PAGE_SIZE)
        self.call(
            "resize",
            [size],
            self.random.choice(
                [
                    lambda: os.ftruncate(self.descriptor, size),
                    lambda: os.pwrite(self.descriptor, b"x", size),
                ]
            ),
        )

    def run_step(self):
        offset, method = self.random.choice(self.offsets), self.random.choice(
            self.client.get_choices("slot")
        )
        if self.descriptor is None:
            self.open_time = time.monotonic()
            self.call("open", [], self.open_file)
        elif method == "reopen" or not self.client.may_hold:
            self.release_resources()
        elif method == "resize":
            self.resize_tail()
        elif method in ("pread", "load"):
            if offset in self.values:
                self.verify_slot(offset, method if self.mapping else "pread")
        else:
            self.write_slot(offset, "pwrite" if method == "store" and self.host else method)


def run_range_lock(client):
    """Records the interval in which it certainly holds a lock as a call `hold`. The checker
    compares these intervals.
    """
    random = client.random
    kind, is_exclusive, is_blocking = (
        random.choice(client.get_choices("lock")),
        random.random() < 0.6,
        random.random() < 0.5,
    )
    first = random.randrange(LOCK_RANGE_SIZE) if kind in ("posix", "ofd") else 0
    size = (
        random.randint(1, LOCK_RANGE_SIZE - first) if kind in ("posix", "ofd") else LOCK_RANGE_SIZE
    )
    opened = time.monotonic()
    descriptor = client.open_file(
        "other" if kind == "directory" else "hot/filler1",
        os.O_RDONLY if kind == "directory" else os.O_RDWR,
    )
    if descriptor is None:
        return

    def set_lock(lock_type, first, size, should_wait=False):
        if kind in ("flock", "directory"):
            return fcntl.flock(
                descriptor,
                {
                    fcntl.F_WRLCK: fcntl.LOCK_EX,
                    fcntl.F_RDLCK: fcntl.LOCK_SH,
                    fcntl.F_UNLCK: fcntl.LOCK_UN,
                }[lock_type]
                | fcntl.LOCK_NB * (not should_wait),
            )
        command = {
            "posix": (fcntl.F_SETLK, fcntl.F_SETLKW),
            "ofd": (fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW),
        }[kind][should_wait]
        fcntl.fcntl(descriptor, command, struct.pack("hhqqi4x", lock_type, 0, first, size, 0))

    def request_lock(lock_type, first, size, should_wait=False):
        return not client.record_call(
            "aux",
            "lock",
            [kind, lock_type, first, size, opened],
            lambda: set_lock(lock_type, first, size, should_wait),
        )[0]

    is_held = request_lock(
        fcntl.F_WRLCK if is_exclusive else fcntl.F_RDLCK, first, size, is_blocking
    )
    for _ in range(3 * is_held):
        client.record_call(
            "aux",
            "hold",
            ["range" if kind in ("posix", "ofd") else kind, is_exclusive, first, size, opened],
            lambda: time.sleep(random.choice([0, 0.001, 0.004])),
        )
        step = random.choice(
            ["close", "unlock", "convert", "shrink"]
            if kind in ("posix", "ofd")
            else ["close", "unlock"]
        )
        if step == "convert":
            is_exclusive ^= (
                request_lock(fcntl.F_RDLCK if is_exclusive else fcntl.F_WRLCK, first, size)
                or is_exclusive
            )
        elif step == "shrink" and size > 1:
            request_lock(fcntl.F_UNLCK, first, 1)
            first, size = first + 1, size - 1
        else:
            if step == "unlock":
                request_lock(fcntl.F_UNLCK, 0, 0)
            break
    client.close_file(descriptor)
