"""Workloads on files with one writer, whose content is therefore known to the byte.

An owner changes and verifies its files one call at a time, each time on a random host. Observers
only read the same files, on all hosts.
"""
import ctypes
import errno
import fcntl
import hashlib
import mmap
import os

PAGE_SIZE, ATOMIC_SIZE, PUNCH_HOLE, KEEP_SIZE = 4096, (1 << 20) - 4096, 3, 1
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [
    ctypes.c_void_p,
    ctypes.c_size_t,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_long,
]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]


def check_status(status):
    if status in (-1, 2**64 - 1):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return status


class Mapping:
    """Keeps no descriptor. The kernel does the copying, so a failed page fault gives EFAULT instead
    of SIGBUS.
    """

    def __init__(self, descriptor, size, is_writable=False):
        self.size = size
        self.address = check_status(
            libc.mmap(
                None,
                size,
                mmap.PROT_READ | mmap.PROT_WRITE * is_writable,
                mmap.MAP_SHARED,
                descriptor,
                0,
            )
        )
        self.view = memoryview((ctypes.c_char * size).from_address(self.address))

    def store_bytes(self, offset, data):
        with open(os.memfd_create("source"), "r+b", buffering=0) as source:
            source.write(data)
            if os.preadv(source.fileno(), [self.view[offset:offset + len(data)]], 0) != len(data):
                raise OSError(errno.EFAULT, "short copy")

    def load_bytes(self, size, offset=0):
        with open(os.memfd_create("copy"), "r+b", buffering=0) as copy:
            if size and copy.write(self.view[offset:offset + size]) != size:
                raise OSError(errno.EFAULT, "short copy")
            return os.pread(copy.fileno(), size, 0)

    def sync_pages(self):
        check_status(libc.msync(self.address, self.size, 4))

    def unmap_pages(self):
        libc.munmap(self.address, self.size)


def describe_bytes(data):
    return [len(data), hashlib.md5(data).hexdigest()[:12]]


def describe_difference(expected, actual):
    offsets = [offset for offset, pair in enumerate(zip(expected, actual)) if pair[0] != pair[1]]
    return (
        f"{len(offsets)} bytes differ, from {offsets[0]} to {offsets[-1]};"
        f" {sum(not actual[offset] for offset in offsets)} are zero"
        if offsets
        else "only the size differs"
    )


def lacks_only_stores(expected, actual, earlier_versions):
    """True if each byte of `actual` is that of `expected` or of one of `earlier_versions`."""
    return len(actual) == len(expected) and all(
        any(version[offset:offset + 1] == actual[offset:offset + 1] for version in earlier_versions)
        for offset, pair in enumerate(zip(expected, actual))
        if pair[0] != pair[1]
    )


def write_bytes(content, offset, data):
    content += bytes(max(0, offset - len(content))) if data else b""
    content[offset:offset + len(data)] = data


class CallFailed(Exception):
    """The content of the file may be unknown from here on."""


class PrivateFile:
    def __init__(self, client):
        self.client, self.random, self.name = client, client.random, f"private/c{client.client_id}"
        self.content, self.max_size = bytearray(), self.random.choice(
            [10000, 40000, 40000, 300000, 3000000]
        )
        self.descriptors, self.mappings, self.creation_time = {}, {}, client.get_time()
        self.mount_generations = client.get_mount_generations()
        # For each unsaved store: the content without that store and the later ones.
        self.versions_before_stores = []

    def call(self, operation, arguments, function, via=None, tolerated=()):
        error, result = self.client.record_call(
            "aux",
            f"private_{operation}",
            [self.name, *arguments, self.creation_time],
            function,
            via,
        )
        if error and error not in tolerated:
            raise CallFailed(error)
        return error or result

    def get_path(self, suffix=""):
        return self.client.get_path(self.name + suffix)

    def open_descriptor(self, flags):
        return self.call("open", [flags], lambda: os.open(self.get_path(), flags, 0o644))

    def get_descriptor(self, flags, needs_refresh=False):
        """With `needs_refresh`, makes the kernel's size and pages current in one of the documented
        ways.
        """
        key = self.client.host, flags
        if key in self.descriptors and self.random.random() < 0.3:
            self.client.close_quietly(self.descriptors.pop(key))
        if key not in self.descriptors:
            self.descriptors[key] = self.open_descriptor(flags)
        elif needs_refresh:
            descriptor, method = self.descriptors[key], self.random.choice(
                self.client.get_choices("refresh")
            )
            self.call(
                "refresh",
                [method],
                {
                    "fstat": lambda: os.fstat(descriptor).st_size,
                    "open": lambda: os.close(os.open(self.get_path(), os.O_RDONLY)),
                    "lock": lambda: fcntl.flock(descriptor, fcntl.LOCK_SH) or fcntl.flock(
                        descriptor, fcntl.LOCK_UN
                    ),
                }[method],
            )
        return self.descriptors[key]

    def release_resources(self):
        for mapping in self.mappings.values():
            mapping.unmap_pages()
        for descriptor in self.descriptors.values():
            self.client.close_quietly(descriptor)
        self.descriptors, self.mappings = {}, {}

    def choose_range(self, limit):
        offset = self.random.randrange(limit)
        size = self.random.randint(
            1, min(limit - offset, self.random.choice([20, 5000, 5000, 70000, ATOMIC_SIZE]))
        )
        return (offset - offset % PAGE_SIZE, size) if self.random.random() < 0.3 else (offset, size)

    def apply_write(self, offset, data):
        for content in (self.content, *self.versions_before_stores):
            write_bytes(content, offset, data)

    def change_content(self, method):
        """A refused change (ENOSPC) must leave the content as it is."""
        offset, size = self.choose_range(self.max_size)
        data, refusal = self.random.randbytes(size), ("ENOSPC",)
        if method in ("pwrite", "append", "sendfile"):
            descriptor = self.get_descriptor(os.O_WRONLY | os.O_APPEND * (method == "append"))
            offset = len(self.content) if method == "append" else offset

            def send_file():
                with open(os.memfd_create("source"), "r+b", buffering=0) as source:
                    source.write(data)
                    os.lseek(descriptor, offset, os.SEEK_SET)
                    return os.sendfile(descriptor, source.fileno(), 0, size)

            count = self.call(
                method,
                [offset, size],
                {
                    "pwrite": lambda: os.pwrite(descriptor, data, offset),
                    "append": lambda: os.write(descriptor, data),
                    "sendfile": send_file,
                }[method],
                tolerated=refusal,
            )
            self.apply_write(offset, data[: 0 if count in refusal else count])
        elif method in ("truncate", "ftruncate", "otrunc"):
            offset *= method != "otrunc"
            target = self.get_descriptor(os.O_WRONLY) if method == "ftruncate" else self.get_path()
            if not self.call(
                method,
                [offset],
                lambda: (
                    os.close(os.open(target, os.O_WRONLY | os.O_TRUNC))
                    if method == "otrunc"
                    else os.truncate(target, offset)
                ),
                tolerated=refusal,
            ):
                self.content = self.content[:offset].ljust(offset, b"\0")
        elif method in ("punch", "allocate", "reserve"):
            descriptor, mode = (
                self.get_descriptor(os.O_WRONLY),
                {"punch": PUNCH_HOLE, "allocate": 0, "reserve": KEEP_SIZE}[method],
            )
            if not self.call(
                method,
                [offset, size],
                lambda: check_status(libc.fallocate(descriptor, mode, offset, size)),
                tolerated=refusal,
            ):
                if method == "punch":
                    self.apply_write(offset, bytes(len(self.content[offset:offset + size])))
                self.content = self.content.ljust((offset + size) * (method == "allocate"), b"\0")
        elif method == "copy" and self.content:
            start, size = self.choose_range(len(self.content))
            if abs(start - offset) >= size:
                target, source = self.get_descriptor(os.O_WRONLY), self.get_descriptor(
                    os.O_RDONLY, True
                )
                count = self.call(
                    "copy",
                    [start, offset, size],
                    lambda: os.copy_file_range(source, target, size, start, offset),
                    tolerated=refusal,
                )
                self.apply_write(
                    offset, self.content[start:start + (0 if count in refusal else count)]
                )
        elif method == "mmap" and self.content:
            self.store_through_mapping()

    def store_through_mapping(self):
        """Saves at one of the saving points, and verifies on another host while the mapping may
        still exist.
        """
        host, descriptor, mapping = self.client.host, self.open_descriptor(os.O_RDWR), None
        try:
            self.call(
                "mmap",
                [len(self.content)],
                lambda: self.mappings.update(writable=Mapping(descriptor, len(self.content), True)),
            )
            mapping = self.mappings.pop("writable")
            for _ in range(self.random.randint(1, 3)):
                for _ in range(self.random.randint(1, 3)):
                    offset, size = self.choose_range(mapping.size)
                    data = self.random.randbytes(size)
                    self.call("store", [offset, size], lambda: mapping.store_bytes(offset, data))
                    self.versions_before_stores.append(self.content.copy())
                    write_bytes(self.content, offset, data)
                    if self.random.random() < 0.2:
                        self.change_content(
                            self.random.choice(["pwrite", "append", "allocate", "punch"])
                        )
                method = self.random.choice(self.client.get_choices("save"))
                self.call(
                    "save",
                    [method],
                    {
                        "msync": mapping.sync_pages,
                        "fsync": lambda: os.fsync(descriptor),
                        "close": lambda: os.close(os.dup(descriptor)),
                        "stat": lambda: os.stat(self.get_path()).st_size,
                        "unlock": self.cycle_other_lock,
                        "link": lambda: os.link(
                            self.get_path(), self.get_path(f".link{self.client.make_number()}")
                        ) or os.unlink(self.get_path(f".link{self.client.make_number(0)}")),
                        "rename": lambda: os.rename(
                            self.get_path(), self.get_path(".moved")
                        ) or os.rename(self.get_path(".moved"), self.get_path()),
                    }[method],
                )
                self.client.choose_host()
                try:
                    self.verify_content(self.random.choice(["pread", "GET"]))
                except CallFailed:
                    # These two saving points report no failure, but the next msync must.
                    if method in ("stat", "unlock"):
                        self.client.host = host
                        self.call("save", ["error_check"], mapping.sync_pages)
                    raise
                finally:
                    self.client.host = host
                    self.versions_before_stores.clear()
            self.call("save", ["msync"], mapping.sync_pages)
        finally:
            if mapping:
                mapping.unmap_pages()
            self.client.close_quietly(descriptor)

    def cycle_other_lock(self):
        with open(self.client.get_path("hot/filler0"), "rb", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_SH)
            fcntl.flock(file, fcntl.LOCK_UN)

    def verify_content(self, method):
        client, host, expected = self.client, self.client.host, bytes(self.content)
        descriptor = (
            None
            if method in ("GET", "stat")
            else self.get_descriptor(os.O_RDONLY, method in ("sendfile", "mmap"))
        )

        def load_mapped():
            if host not in self.mappings:
                self.mappings[host] = Mapping(descriptor, 64 << 20)
            data = self.mappings[host].load_bytes(len(expected))
            if client.get_mount_generations()[host] != self.mount_generations[host]:
                raise OSError(errno.ENOTCONN, "the pages may be those of a mount that has ended")
            return data

        def read_data_ranges():
            data, offset = bytearray(len(expected)), 0
            while (start := seek_data(descriptor, offset)) is not None:
                offset = os.lseek(descriptor, start, os.SEEK_HOLE)
                data[start:offset] = os.pread(descriptor, offset - start, start)
            return data

        def read_and_describe():
            if method in ("stat", "fstat"):
                return [
                    os.stat(self.get_path() if method == "stat" else descriptor).st_size,
                    describe_bytes(expected)[1],
                ]
            actual = (
                load_mapped()
                if method == "mmap"
                else (
                    read_data_ranges()
                    if method == "seek_data"
                    else (
                        self.client.send_request("GET", self.name, is_raw=True)
                        if method == "GET"
                        else self.client.read_descriptor(descriptor, method)
                    )
                )
            )
            if actual == expected:
                return describe_bytes(actual)
            return describe_bytes(actual) + [
                describe_difference(expected, actual),
                {"lacks_only_stores": lacks_only_stores(
                    expected, actual, self.versions_before_stores
                )},
            ]

        if self.call(
            "verify",
            [method, describe_bytes(expected)],
            read_and_describe,
            "http" if method == "GET" else None,
        ) != describe_bytes(expected):
            # The second read tells a wrong answer from a loss.
            method, descriptor = "pread", self.open_descriptor(os.O_RDONLY)
            self.call("diagnose", [], read_and_describe)
            self.client.close_quietly(descriptor)
            raise CallFailed("wrong content")


def seek_data(descriptor, offset):
    try:
        return os.lseek(descriptor, offset, os.SEEK_DATA)
    except OSError as error:
        if error.errno != errno.ENXIO:
            raise


def run_owner(client):
    """After a failure, the file is replaced by an empty one."""
    client.choose_host()
    file = client.private_file
    if file and (generations := client.get_mount_generations()) != file.mount_generations:
        file.release_resources()
        file.mount_generations = generations
    try:
        if file is None:
            file = PrivateFile(client)
            for suffix in ("", ".moved"):
                file.call(
                    "remove", [], lambda: os.unlink(file.get_path(suffix)), tolerated=("ENOENT",)
                )
            client.close_quietly(file.open_descriptor(os.O_WRONLY | os.O_CREAT | os.O_EXCL))
            client.private_file = file
        elif client.random.random() < 0.5:
            file.change_content(client.random.choice(client.get_choices("change")))
        else:
            file.verify_content(client.random.choice(client.get_choices("verify")))
        if not client.may_hold:
            file.release_resources()
        if client.random.random() < 0.003 or len(file.content) > 2 * file.max_size + ATOMIC_SIZE:
            raise CallFailed("end of life")
    except CallFailed:
        file.release_resources()
        client.private_file = None


def run_observer(client):
    """The results are not checked: an observer exists to overlap the calls of the owners."""
    method = client.random.choice(client.get_choices("observe"))

    def observe_file():
        try:
            path = client.get_path(
                f"private/c{client.random.randint(1, client.config['owners'])}"
                if client.config["owners"]
                else "private/slots"
            )
            if method == "stat":
                return os.stat(path).st_size
            with open(path, "r+b" if method == "open_rw" else "rb", buffering=0) as file:
                if method == "mmap" and (size := os.fstat(file.fileno()).st_size):
                    mapping = Mapping(file.fileno(), size)
                    try:
                        return len(mapping.load_bytes(size))
                    finally:
                        mapping.unmap_pages()
                return (
                    len(client.read_descriptor(file.fileno(), method))
                    if method in ("pread", "sendfile")
                    else os.fstat(file.fileno()).st_size
                )
        except OSError as error:
            return errno.errorcode.get(error.errno)

    client.record_call("aux", "observe", [method], observe_file)


def run_catalog(client):
    """Keeps up to `catalog_size` names of its own in a directory that it shares, and changes and
    lists them on random hosts.
    """
    client.choose_host()
    names, random, prefix = client.catalog, client.random, f"c{client.client_id}."
    if len(names) >= client.config["catalog_size"] or not names:
        client.is_catalog_growing = not names
    new_name = f"{prefix}{client.make_number()}".ljust(random.choice([0, 0, 0, 100, 255]), "z")
    name = random.choice(list(names)) if names else None
    operation = (
        random.choices(
            ["create", "link", "rename", "replace", "unlink", "readlink", "list"],
            [20, 2, 4, 1, 2, 3, 0.3] if client.is_catalog_growing else [1, 1, 4, 4, 20, 3, 0.3],
        )[0]
        if names
        else "create"
    )
    other = random.choice(list(names)) if operation == "replace" else new_name

    def get_path(entry):
        return client.get_path(f"catalog/{entry}")

    def compare_listing():
        listed = [
            entry
            for entry in os.listdir(client.get_path("catalog"))
            if entry.startswith(prefix) and entry not in client.uncertain_names
        ]
        return {
            "missing": sorted(set(names) - set(listed))[:3],
            "extra": sorted(set(listed) - set(names))[:3],
            "duplicate_count": len(listed) - len(set(listed)),
        }

    if operation == "list":
        return client.record_call(
            "aux",
            "catalog_list",
            [{"missing": [], "extra": [], "duplicate_count": 0}],
            compare_listing,
        )
    if operation == "readlink":
        return client.record_call(
            "aux", "catalog_readlink", [names[name], name[:20]], lambda: os.readlink(get_path(name))
        )
    if operation == "replace" and names[other] == names[name]:
        return
    value = new_name[:20] if operation == "create" else names[name]
    added, removed = {"create": (other, None), "link": (other, None), "unlink": (None, name)}.get(
        operation, (other, name)
    )
    error, _ = client.record_call(
        "aux",
        f"catalog_{operation}",
        [(removed or "")[:20], (added or "")[:20]],
        {
            "create": lambda: os.symlink(value, get_path(added)),
            "link": lambda: os.link(get_path(name), get_path(added), follow_symlinks=False),
            "unlink": lambda: os.unlink(get_path(name)),
        }.get(operation, lambda: os.rename(get_path(name), get_path(added))),
    )
    if error == "ENOSPC":
        client.is_catalog_growing &= random.random() > 0.02
        return
    names.pop(removed, None)
    if error:
        names.pop(added, None)
        client.uncertain_names |= {added, removed}
    elif added:
        names[added] = value
