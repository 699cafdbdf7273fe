#!/usr/bin/env python3
"""One single-threaded client. Logs each call before it starts and after it returns. Usage:
client.py CONFIG CLIENT_ID HOST ROLE
"""
import errno
import fcntl
import hashlib
import json
import mmap
import os
import random
import signal
import socket
import stat
import struct
import sys
import time

CELL_SIZES = [1000, 4096, 20008, 136, 8192, 100000]
MAX_CELLS = 40
COUNTER_SIZE = 9000
FILLER_COUNT = 150
NODE_COUNT = 4
# In the flags file: a byte for each host, which changes before and after a restart of its daemon.
GENERATION_OFFSET = 2048
NOREPLACE, EXCHANGE = 1, 2


def get_group_paths(group):
    """Returns the names of a group, which the checker linearizes together."""
    kind, index = group.split(":")
    long_suffix = "x" * 170 if index == "1" else ""
    return {
        "plain": [f"hot/p{index}.a.tmp", f"hot/p{index}.b{long_suffix}", f"hot/p{index}.c.tmp"],
        "cross": [f"hot/x{index}.a.tmp", f"hot/x{index}.b", f"other/x{index}.c"],
        "mixed": [f"hot/m{index}.a.tmp", f"hot/m{index}.b{long_suffix}", f"other/m{index}.c"],
        "base": [f"base/b{index}.a.tmp", f"base/b{index}.b", f"hot/b{index}.c"],
        "dirs": [f"base/d{index}.a", f"base/d{index}.b", f"hot/d{index}.c", f"other/d{index}.d"],
        "tree": [f"tree/d/t{index}.a", f"tree/d/t{index}.b{long_suffix}"],
        "deep": [f"tree/n{index}/sub/dir/deep{index}"],
        "swap": [f"tree/d/s{index}.a", f"tree/d/s{index}.b", f"tree/e/s{index}.c"],
        "evict": [f"budget/d/e{index}.a"],
    }[kind]


def is_directory_group(group):
    """Its first two names begin as directories, each with a file `marker`."""
    return group.startswith(("dirs", "swap"))


def make_content(identifier):
    """An identifier is TAG-SIZE. The period of 4099 bytes makes every block different."""
    size = int(identifier.rsplit("-", 1)[1])
    unit = identifier.encode().ljust(32) + hashlib.shake_128(identifier.encode()).digest(4067)
    return (unit * (size // 4099 + 1))[:size]


def decode_content(data):
    if not data:
        return "empty"
    try:
        identifier = data[:32].decode().strip()
        if make_content(identifier) == data:
            return identifier
    except (ValueError, IndexError):
        pass
    return f"CORRUPT size={len(data)} head={data[:40]!r}"


def make_cells(values, cell_size):
    return b"".join(struct.pack("<Q", value) * (cell_size // 8) for value in values)


def decode_cells(data, cell_size):
    cells = []
    for offset in range(0, len(data), cell_size):
        if data[offset:offset + cell_size] != data[offset:offset + 8] * (cell_size // 8):
            words = sorted(
                {
                    data[i:i + 8].hex()
                    for i in range(offset, min(len(data), offset + cell_size), 8)
                }
            )
            return f"CORRUPT size={len(data)} offset={offset} words={words[:4]}"
        cells.append(struct.unpack_from("<Q", data, offset)[0])
    return cells


class Client:
    def __init__(self, config, client_id, host, role):
        self.config, self.client_id, self.host, self.role = config, client_id, host, role
        self.random = random.Random(config["seed"] * 10000 + client_id)
        self.log = os.open(
            f"{config['output']}/client{client_id}.jsonl",
            os.O_WRONLY | os.O_CREAT | os.O_APPEND,
            0o644,
        )
        self.sequence = 0
        self.held_contents, self.held_files, self.garbage, self.links, self.connections = (
            [],
            {},
            [],
            [],
            {},
        )
        self.node_paths = {-1: "nest"}
        (
            self.private_file,
            self.may_hold,
            self.catalog,
            self.uncertain_names,
            self.entries,
            self.held_entries,
        ) = (None, False, {}, set(), [], [])
        with open(config["flags"], "rb") as flag_file:
            self.flags = mmap.mmap(flag_file.fileno(), 0, prot=mmap.PROT_READ)
        # The preloaded library stops serving a process that has used dlsym, as ctypes does.
        if role != "run":
            import ctypes

            import private_files
            import shared_files

            self.shared_files, self.slot_writer = shared_files, shared_files.SlotWriter(self)
            self.ctypes, self.libc, self.private_files = ctypes, private_files.libc, private_files

    get_time = staticmethod(time.monotonic)

    def get_choices(self, kind):
        return self.config[f"{kind}_methods"].split(",")

    def get_mount_generations(self):
        return self.flags[GENERATION_OFFSET:GENERATION_OFFSET + len(self.config["mounts"])]

    def choose_host(self):
        self.host = self.random.choice(
            [host for host in range(len(self.config["mounts"])) if not self.flags[2 + host]]
        )

    def get_path(self, name):
        return f"{self.config['mounts'][self.host]}/{name}"

    def make_number(self, increment=1):
        self.sequence += increment
        return self.client_id * 10**7 + self.sequence

    def record_call(self, target, operation, arguments, function, via=None):
        """Returns (error, result)."""
        os.write(
            self.log,
            (
                json.dumps(
                    [time.monotonic(), self.host, via or self.role, target, operation, arguments]
                )
                + "\n"
            ).encode(),
        )
        if os.getgid() != 52000 + self.host:
            os.setresgid(*[52000 + self.host] * 3)
        error = result = None
        start = time.monotonic()
        try:
            result = function()
        except OSError as exception:
            error = errno.errorcode.get(exception.errno, str(exception))
        os.write(self.log, (json.dumps([start, time.monotonic(), error, result]) + "\n").encode())
        if error in ("ENOTCONN", "EIO", "ECONNREFUSED"):
            time.sleep(0.05)
        return error, result

    def open_file(self, name, flags, mode=0o644):
        return self.record_call(
            "aux", "open", [name, flags], lambda: os.open(self.get_path(name), flags, mode)
        )[1]

    def close_file(self, descriptor):
        return self.record_call("aux", "close", [], lambda: os.close(descriptor))[0]

    def rename_path(self, source, target, flags):
        if not flags:
            return os.rename(self.get_path(source), self.get_path(target))
        if self.libc.renameat2(
            -100, self.get_path(source).encode(), -100, self.get_path(target).encode(), flags
        ):
            raise OSError(self.ctypes.get_errno(), "renameat2")

    def make_identifier(self):
        draw = self.random.random()
        size = (
            9000
            if draw < 0.4
            else self.random.randint(
                40, 40000 if draw < 0.9 else 400000 if draw < 0.985 else 2600000
            )
        )
        return f"{self.make_number()}-{size}"

    def read_descriptor(self, descriptor, method="read"):
        if method == "sendfile":
            with open(os.memfd_create("copy"), "rb", buffering=0) as copy:
                offset = 0
                while count := os.sendfile(copy.fileno(), descriptor, offset, 1 << 22):
                    offset += count
                return os.pread(copy.fileno(), offset, 0)
        if method == "mmap":
            size = os.fstat(descriptor).st_size
            if not size:
                return b""
            mapping = self.private_files.Mapping(descriptor, size)
            try:
                return mapping.load_bytes(size)
            finally:
                mapping.unmap_pages()
        data = b""
        while part := os.pread(descriptor, 1 << 18, len(data)):
            data += part
        return data

    def send_request(self, method, name, body=b"", header="", is_raw=False):
        try:
            generation = self.get_mount_generations()[self.host]
            if self.host not in self.connections or self.connections[self.host][2] != generation:
                connection = socket.create_connection(
                    ("127.0.0.1", self.config["http_port"] + self.host)
                )
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.connections[self.host] = connection, connection.makefile("rb"), generation
            connection, reader, _ = self.connections[self.host]
            length = f"Content-Length: {len(body)}\r\n" if method == "PUT" else ""
            if method == "PUT" and self.random.random() < 0.3:
                step = self.random.choice([3000, 100000])
                length = "Transfer-Encoding: chunked\r\n"
                body = b"".join(
                    b"%x\r\n%s\r\n" % (len(part), part)
                    for part in [body[start:start + step] for start in range(0, len(body), step)]
                    + [b""]
                )
            try:
                connection.sendall(
                    f"{method} /{name} HTTP/1.1\r\nHost: 127.0.0.1\r\n{length}{header}\r\n".encode()
                    + body
                )
            except (BrokenPipeError, ConnectionResetError):
                pass
            line = reader.readline()
            if not line:
                raise OSError(errno.ECONNRESET, "no response")
            status, headers = int(line.split()[1]), {}
            while line := reader.readline().strip():
                key, value = line.decode().lower().split(":", 1)
                headers[key] = value.strip()
            size = int(headers.get("content-length", 0))
            data = b"" if method == "HEAD" else reader.read(size)
            if method != "HEAD" and len(data) < size:
                raise OSError(errno.EPIPE, "truncated body")
            if headers.get("connection") == "close":
                del self.connections[self.host]
        except OSError:
            self.connections.pop(self.host, None)
            raise
        if status >= 300:
            code = {
                404: errno.ENOENT,
                503: errno.EIO,
                507: errno.ENOSPC,
                413: errno.EFBIG,
                412: errno.EEXIST if "None" in header else errno.ENOENT,
            }.get(status)
            raise OSError(code, f"HTTP {status} {data[:80]}")
        return (
            size
            if method == "HEAD"
            else data if is_raw else decode_content(data) if method == "GET" else None
        )

    def abort_upload(self, name):
        """No call of the model stores this identifier, so any read of it is a violation."""
        body = make_content(self.make_identifier())
        is_chunked = self.random.random() < 0.5
        framing = (
            f"Transfer-Encoding: chunked\r\n\r\n{len(body):x}\r\n"
            if is_chunked
            else f"Content-Length: {len(body) + 1}\r\n\r\n"
        )
        with socket.create_connection(
            ("127.0.0.1", self.config["http_port"] + self.host)
        ) as connection:
            connection.sendall(
                f"PUT /{name} HTTP/1.1\r\nHost: 127.0.0.1\r\n{framing}".encode()
                + body
                + b"\r\n" * is_chunked
            )

    def publish_file(self, group, index, name):
        identifier, mode = self.make_identifier(), 0o600 | self.random.randrange(64)
        method = self.random.choice(
            ["rename"] * 5 + ["link"] + (["noreplace", "tmpfile"] if self.role != "run" else [])
        )
        temporary = f"{os.path.dirname(name)}/tmp.{identifier}"
        writing = "write" if self.role == "run" else self.random.choice(self.get_choices("publish"))
        access, mappings = os.O_RDWR if writing.startswith("mmap") else os.O_WRONLY, []
        if method == "tmpfile":
            descriptor = self.open_file(os.path.dirname(name), os.O_TMPFILE | access, mode)
        else:
            self.garbage.append(temporary)
            descriptor = self.open_file(temporary, access | os.O_CREAT | os.O_EXCL, mode)
        if descriptor is None:
            return

        def write_content():
            data = memoryview(make_content(identifier))
            if writing.endswith("allocate"):
                os.posix_fallocate(descriptor, 0, len(data))
            if writing.startswith("mmap"):
                os.ftruncate(descriptor, len(data))
                mappings.append(self.private_files.Mapping(descriptor, len(data), True))
                return mappings[0].store_bytes(0, data)
            while data:
                data = data[os.write(descriptor, data):]

        def unmap_pages():
            while mappings:
                mappings.pop().unmap_pages()

        def link_descriptor():
            if self.libc.linkat(
                -100,
                f"/proc/self/fd/{descriptor}".encode(),
                -100,
                self.get_path(name).encode(),
                0x400,
            ):
                raise OSError(self.ctypes.get_errno(), "linkat")

        error, _ = self.record_call("aux", "write", [temporary, writing], write_content)
        if error or self.random.random() < 0.5:
            unmap_pages()
        is_open = not error and (
            method == "tmpfile" or group.startswith("evict") or self.random.random() < 0.2
        )
        if not is_open:
            error = self.close_file(descriptor) or error
        if error:
            return unmap_pages()
        value = [identifier, int(identifier.split("-")[1]), stat.S_IFREG | mode]
        function = {
            "rename": lambda: self.rename_path(temporary, name, 0),
            "noreplace": lambda: self.rename_path(temporary, name, NOREPLACE),
            "link": lambda: os.link(self.get_path(temporary), self.get_path(name)),
            "tmpfile": link_descriptor,
        }[method]
        error, _ = self.record_call(
            group, "put" if method == "rename" else "create", [index, value, method], function
        )
        unmap_pages()
        if not error and method in ("rename", "noreplace"):
            self.garbage.pop()
            if is_open and group.startswith(("tree", "evict")):
                self.record_call(
                    "aux", "write_immutable", [identifier], lambda: os.pwrite(descriptor, b"!", 0)
                )
        if is_open:
            self.close_file(descriptor)

    def read_name(self, group, index, name, operation="open"):
        """The open is the linearized call. The checker gives it the result of the read that
        follows.
        """
        opened = time.monotonic()
        error, descriptor = self.record_call(
            group,
            operation,
            [index],
            lambda: os.open(self.get_path(name), os.O_RDONLY | os.O_NOFOLLOW),
        )
        if error:
            return
        method = self.random.choice(
            ["read"] * 8 + ["sendfile", "read" if self.role == "run" else "mmap"]
        )
        error, identifier = self.record_call(
            "aux",
            "content",
            [name, method],
            lambda: decode_content(self.read_descriptor(descriptor, method)),
        )
        if not error and self.random.random() < 0.2:
            self.record_call("aux", "touch", [name], lambda: os.utime(descriptor))
        if not error and len(self.held_contents) < 6 and self.may_hold:
            self.held_contents.append((self.host, descriptor, identifier, opened))
        else:
            self.close_file(descriptor)

    def run_held(self):
        if self.held_contents:
            entry = self.random.choice(self.held_contents)
            self.host, descriptor, identifier, opened = entry
            error, _ = self.record_call(
                "aux",
                "reread",
                [identifier, opened],
                lambda: decode_content(self.read_descriptor(descriptor)),
            )
            if error or self.random.random() < 0.05:
                self.held_contents.remove(entry)
                self.close_quietly(descriptor)

    @staticmethod
    def close_quietly(descriptor):
        try:
            os.close(descriptor)
        except OSError:
            pass

    def run_names(self):
        group = self.random.choice(self.config["groups"])
        kind, names = group.split(":")[0], get_group_paths(group)
        index = self.random.randrange(len(names))
        name, path = names[index], self.get_path(names[index])
        common = "publish publish read read stat unlink "
        http = "PUT PUT GET GET HEAD DELETE abort "
        operation = self.random.choice(
            {
                "mixed": (
                    "publish stat stat unlink unlink rmdir rmdir mkdir symlink readlink excl rename"
                    " rename"
                ),
                "dirs": "rename marker",
                "swap": "rename marker GET GET",
                "deep": "read stat unlink prune prune " + http,
                "tree": common + http + "rename take",
                "evict": common + http,
            }
            .get(kind, common + "rename rename rename excl excl creat take")
            .split()
        )
        mode = 0o700 | self.random.randrange(64)

        def describe_status(status):
            return [0 if stat.S_ISDIR(status.st_mode) else status.st_size, status.st_mode]

        if operation == "publish":
            self.publish_file(group, index, name)
        elif operation in ("read", "marker"):
            self.read_name(group, index, name + ("/marker" if operation == "marker" else ""))
        elif operation == "stat":
            self.record_call(group, "stat", [index], lambda: describe_status(os.lstat(path)))
        elif operation in ("unlink", "rmdir", "readlink"):
            self.record_call(group, operation, [index], lambda: getattr(os, operation)(path))
        elif operation == "mkdir":
            self.record_call(
                group,
                "create",
                [index, ["empty", 0, stat.S_IFDIR | mode], "mkdir"],
                lambda: os.mkdir(path, mode),
            )
        elif operation == "symlink":
            target = str(self.make_number()) + "y" * self.random.choice([0, 5, 300])
            self.record_call(
                group,
                "create",
                [index, [target, len(target), stat.S_IFLNK | 0o777], "symlink"],
                lambda: os.symlink(target, path),
            )
        elif operation in ("excl", "creat"):
            flags = os.O_WRONLY | os.O_CREAT | (os.O_EXCL if operation == "excl" else 0)
            error, descriptor = self.record_call(
                group,
                "create" if operation == "excl" else "creat",
                [index, ["empty", 0, stat.S_IFREG | mode], operation],
                lambda: os.open(path, flags, mode),
            )
            if not error:
                if operation == "creat":
                    self.record_call(
                        "aux",
                        "content",
                        [name, "fstat"],
                        lambda: describe_status(os.fstat(descriptor)),
                    )
                self.close_file(descriptor)
                if self.random.random() < 0.5:
                    other = (index + 1) % len(names)
                    self.record_call(
                        group,
                        "rename",
                        [index, other, 0],
                        lambda: self.rename_path(name, names[other], 0),
                    )
        elif operation == "rename":
            other = self.random.choice([i for i in range(len(names)) if i != index])
            flags = 0 if self.role == "run" else self.random.choice([0, 0, NOREPLACE, EXCHANGE])
            self.record_call(
                group,
                "rename",
                [index, other, flags],
                lambda: self.rename_path(name, names[other], flags),
            )
        elif operation == "take":
            private = f"{os.path.dirname(name)}/tmp.taken{self.make_number()}"
            error, _ = self.record_call(
                group, "take", [index], lambda: self.rename_path(name, private, 0)
            )
            if error != "ENOENT":
                self.garbage.append(private)
            if not error:
                self.read_name("aux", index, private, "open_taken")
        elif operation == "abort":
            self.record_call("aux", "abort", [name], lambda: self.abort_upload(name), "http")
        elif operation == "prune":
            self.record_call(
                "aux",
                "prune_parents",
                [name],
                lambda: [os.rmdir(path.rsplit("/", depth)[0]) for depth in (1, 2, 3)],
            )
        elif operation == "PUT":
            identifier = self.make_identifier()
            model, header = self.random.choice(
                [("put", "")] * 3
                + [("create", "If-None-Match: *\r\n"), ("replace", "If-Match: *\r\n")]
            )
            body = make_content(identifier)
            self.record_call(
                group,
                model,
                [index, [identifier, len(body), stat.S_IFREG | 0o644], "PUT"],
                lambda: self.send_request("PUT", name, body, header),
                "http",
            )
        else:
            self.record_call(
                group,
                {"GET": "read", "HEAD": "size", "DELETE": "unlink"}[operation],
                [index],
                lambda: self.send_request(operation, name + "/marker" * (kind == "swap")),
                "http",
            )

    def run_listing(self, directory=None):
        directory = directory or self.random.choice(
            ["hot", "hot", "hot", "other", "base", "tree/d"]
        )

        def list_directory():
            names = os.listdir(self.get_path(directory))
            filler_count = sum(name.startswith("filler") for name in names)
            if len(set(names)) != len(names) or filler_count != (
                FILLER_COUNT if directory in ("hot", "base") else 0
            ):
                return (
                    f"CORRUPT listing: {len(names)} names, {len(set(names))} distinct,"
                    f" {filler_count} permanent"
                )
            return [name[:12] for name in names if not name.startswith(("filler", "tmp."))]

        self.record_call("listing", "list", [directory], list_directory)

    def run_file(self, index=None, operation=None):
        index = self.random.randrange(self.config["file_count"]) if index is None else index
        target, name, cell_size = (
            f"file:{index}",
            f"files/f{index}",
            CELL_SIZES[index % len(CELL_SIZES)],
        )
        operation = operation or self.random.choice(self.config["file_operations"].split(","))
        path, number = self.get_path(name), self.make_number()
        offset, count = self.random.randrange(MAX_CELLS - 12), self.random.choice([1, 1, 2, 3, 10])
        cells, key = [number * 100 + i for i in range(count)], self.random.randrange(2)

        def describe_status(status):
            return [
                status.st_size / cell_size,
                status.st_mode & 0o7777,
                status.st_uid,
                status.st_mtime_ns,
                status.st_nlink,
                status.st_ctime_ns,
                status.st_ino,
            ]

        attribute, attribute_flags = f"{number}:".ljust(
            self.random.choice([12, 12, 900]), "v"
        ), self.random.choice([0, 0, 1, 2])
        by_path = {
            "stat": ([], lambda: describe_status(os.stat(path))),
            "truncate": ([offset], lambda: os.truncate(path, offset * cell_size)),
            "chmod": ([number & 0o666], lambda: os.chmod(path, number & 0o666)),
            "chown": ([number % 60000], lambda: os.chown(path, number % 60000, -1)),
            "utime": ([number], lambda: os.utime(path, ns=(number, number))),
            "setxattr": (
                [key, str(number), attribute_flags],
                lambda: os.setxattr(path, f"user.{key}", attribute.encode(), attribute_flags),
            ),
            "getxattr": ([key], lambda: os.getxattr(path, f"user.{key}").decode().split(":")[0]),
            "removexattr": ([key], lambda: os.removexattr(path, f"user.{key}")),
            "listxattr": ([], lambda: sorted(os.listxattr(path))),
        }
        if operation == "GET":
            return self.record_call(
                target,
                "pread",
                [0, 10**6],
                lambda: decode_cells(self.send_request("GET", name, is_raw=True), cell_size),
                "http",
            )
        if operation in by_path:
            return self.record_call(target, operation, *by_path[operation])
        if operation == "otrunc":
            error, descriptor = self.record_call(
                target, "ftruncate", [0, "O_TRUNC"], lambda: os.open(path, os.O_WRONLY | os.O_TRUNC)
            )
            return error or self.close_file(descriptor)
        if operation == "link":
            if self.links:
                target, link_name = self.links.pop()
                return self.record_call(
                    target, "unlink", [], lambda: os.unlink(self.get_path(link_name))
                )
            if not self.record_call(
                target, "link", [], lambda: os.link(path, self.get_path(f"hot/tmp.link{number}"))
            )[0]:
                self.links.append((target, f"hot/tmp.link{number}"))
            return
        flags = (
            os.O_WRONLY | os.O_APPEND
            if operation == "append"
            else os.O_RDONLY if operation in ("pread", "fstat", "seek_end") else os.O_RDWR
        )
        slot = self.host, index, flags
        opened, descriptor = self.held_files.pop(slot, None) or (
            time.monotonic(),
            self.open_file(name, flags),
        )
        if descriptor is None:
            return

        def allocate_range(mode):
            if self.libc.fallocate(descriptor, mode, offset * cell_size, count * cell_size):
                raise OSError(self.ctypes.get_errno(), "fallocate")

        if self.role == "run" and operation in ("punch", "allocate", "reserve"):
            operation = "pread"
        first, length = (
            (0, MAX_CELLS)
            if (self.random.random() < 0.7 or self.role == "audit")
            and MAX_CELLS * cell_size < 10**6
            else (offset, count)
        )
        data = make_cells(cells, cell_size)
        arguments, function = {
            "pwrite": (
                [offset, cells],
                lambda: os.pwrite(descriptor, data, offset * cell_size) / cell_size,
            ),
            "append": ([cells], lambda: os.write(descriptor, data) / cell_size),
            "pread": (
                [first, length],
                lambda: decode_cells(
                    os.pread(descriptor, length * cell_size, first * cell_size), cell_size
                ),
            ),
            "fstat": ([], lambda: describe_status(os.fstat(descriptor))),
            "seek_end": ([], lambda: os.lseek(descriptor, 0, os.SEEK_END) / cell_size),
            "ftruncate": ([offset], lambda: os.ftruncate(descriptor, offset * cell_size)),
            "punch": ([offset, count], lambda: allocate_range(3)),
            "allocate": ([offset, count], lambda: allocate_range(0)),
            "reserve": ([offset, count], lambda: allocate_range(1)),
        }[operation]
        error, _ = self.record_call(target, operation, arguments + [opened], function)
        if error in (None, "ENOSPC") and self.may_hold and self.random.random() < 0.8:
            self.held_files[slot] = opened, descriptor
        else:
            self.close_quietly(descriptor)

    def run_lock(self, index=None):
        """Replaces a register under an exclusive lock, which the checker treats as a
        compare-and-swap.
        """
        # After an fcntl lock, the preloaded library serves no more opens.
        index = self.random.randrange(4) | (self.role == "run") if index is None else index
        target, is_exclusive = f"lock:{index}", self.random.random() < 0.7 and self.role != "audit"
        descriptor = self.open_file(
            f"files/lock{index}", os.O_RDWR if is_exclusive else os.O_RDONLY
        )
        if descriptor is None:
            return
        mode = (fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH) | (
            fcntl.LOCK_NB if self.client_id % 3 and self.role != "audit" else 0
        )

        def acquire_lock():
            if index % 2:
                fcntl.flock(descriptor, mode)
            elif self.random.random() < 0.5:
                fcntl.lockf(descriptor, mode)
            else:
                fcntl.fcntl(
                    descriptor,
                    fcntl.F_OFD_SETLK if mode & fcntl.LOCK_NB else fcntl.F_OFD_SETLKW,
                    struct.pack(
                        "hhqqi4x", fcntl.F_WRLCK if is_exclusive else fcntl.F_RDLCK, 0, 0, 0, 0
                    ),
                )

        def store_mapped(data):
            # The kernel copies into the mapping, so a failed page fault gives EFAULT instead of
            # SIGBUS.
            with open(os.memfd_create("source"), "r+b", buffering=0) as source, mmap.mmap(
                descriptor, COUNTER_SIZE
            ) as mapping:
                source.write(data)
                if os.preadv(source.fileno(), [mapping], 0) != len(data):
                    raise OSError(errno.EFAULT, "short copy")
                mapping.flush()

        lock_time = time.monotonic()
        if not self.record_call("aux", "lock", [index, mode], acquire_lock)[0]:
            size = 4096 if index >= 2 else COUNTER_SIZE
            method = (
                "sendfile" if index >= 2 and is_exclusive and self.random.random() < 0.4 else "read"
            )
            error, old = self.record_call(
                target,
                "load",
                [method, lock_time],
                lambda: decode_cells(self.read_descriptor(descriptor, method)[:size], size),
            )
            if not error and is_exclusive:
                number = self.make_number()
                data, is_mapped = (
                    make_cells([number], size),
                    index >= 2 and self.random.random() < 0.4,
                )
                self.record_call(
                    target,
                    "swap",
                    [old, [number], "mmap" if is_mapped else "pwrite", lock_time],
                    lambda: store_mapped(data) if is_mapped else os.pwrite(descriptor, data, 0),
                )
            elif not error:
                self.record_call(
                    "aux",
                    "locked_reread",
                    [old],
                    lambda: decode_cells(os.pread(descriptor, size, 0), size),
                )
        self.close_file(descriptor)

    def run_nest(self):
        """Moves directories with constant names below each other."""
        parent = self.random.choice(list(self.node_paths))
        path = self.node_paths[parent]
        error, children = self.record_call(
            "nest:0",
            "children",
            [parent, path],
            lambda: sorted(int(name) for name in os.listdir(self.get_path(path))),
        )
        if error:
            return parent == -1 or self.node_paths.pop(parent)
        self.node_paths.update({child: f"{path}/{child}" for child in children})
        if children and self.random.random() < 0.4:
            child, destination = self.random.choice(children), self.random.choice(
                list(self.node_paths)
            )
            if destination not in (parent, child):
                source, target = f"{path}/{child}", f"{self.node_paths[destination]}/{child}"
                self.record_call(
                    "nest:0",
                    "move",
                    [child, parent, destination, source, target],
                    lambda: self.rename_path(source, target, 0),
                )

    def run_owner(self):
        self.private_files.run_owner(self)

    def run_observer(self):
        self.private_files.run_observer(self)

    def run_slots(self):
        self.slot_writer.run_step()

    def run_ranges(self):
        if self.role != "run":
            self.shared_files.run_range_lock(self)

    def run_catalog(self):
        self.private_files.run_catalog(self)

    def run_flood(self):
        """Stores an entry, and opens an older one, which must then keep its link while it is open.
        """
        identifier = f"{self.make_number()}-200000"
        name = f"budget/f{self.sequence % 7}/{identifier}"
        if not self.record_call(
            "aux",
            "flood",
            [],
            lambda: self.send_request("PUT", name, make_content(identifier)),
            "http",
        )[0]:
            self.entries = self.entries[-12:] + [name]
        if self.entries and self.may_hold:
            name, opened = self.random.choice(self.entries), time.monotonic()
            error, descriptor = self.record_call(
                "aux",
                "open_entry",
                [name],
                lambda: os.open(
                    self.get_path(name), os.O_RDONLY | os.O_NOATIME * (self.role != "run")
                ),
            )
            if (
                not error
                and self.record_call(
                    "aux", "first_link_count", [name, opened], lambda: os.fstat(descriptor).st_nlink
                )[1]
                == 1
            ):
                self.held_entries.append((self.host, descriptor, name, opened))
            elif not error:
                self.close_quietly(descriptor)
        if len(self.held_entries) > 2:
            self.host, descriptor, name, opened = self.held_entries.pop(0)
            self.record_call(
                "aux", "held_link_count", [name, opened], lambda: os.fstat(descriptor).st_nlink
            )
            self.close_quietly(descriptor)

    def run_fill(self):
        """Fills the pool with data or entries, keeps it full, and then frees a part."""
        name = f"fill/{self.make_number()}"
        size = (
            0
            if self.config["fill"] == "entries"
            else self.random.choice([4096, 60000, 1 << 20, 1 << 20])
        )
        descriptor = self.open_file(name, os.O_WRONLY | os.O_CREAT)
        error = descriptor is None
        if not error:
            self.links.append(name)
            error = (
                size
                and self.record_call(
                    "aux", "write", [name], lambda: os.write(descriptor, b"\xee" * size)
                )[0]
            )
            self.close_file(descriptor)
        if error:
            time.sleep(0.03)
            if self.random.random() < 0.05:
                for _ in range(min(len(self.links), self.random.choice([1, 5, 40]))):
                    name = self.links.pop(self.random.randrange(len(self.links)))
                    self.record_call(
                        "aux", "remove", [name], lambda: os.unlink(self.get_path(name))
                    )
                time.sleep(self.random.random())

    def run_audit(self):
        self.may_hold = False
        for self.host in range(len(self.config["mounts"])):
            for group in set(self.config["groups"]):
                for index, name in enumerate(get_group_paths(group)):
                    if not group.startswith("mixed"):
                        self.read_name(group, index, name + "/marker" * is_directory_group(group))
            for directory in ("hot", "other", "base", "tree/d"):
                self.run_listing(directory)
            for index in range(self.config["file_count"]):
                for operation in ("pread", "stat", "listxattr"):
                    self.run_file(index, operation)
            for index in range(4):
                self.run_lock(index)

    def run_workload(self):
        weights, flags = (
            {self.role: 1}
            if self.role in ("fill", "owner", "observer", "catalog", "slots")
            else self.config["weights"]
        ), self.flags
        while not flags[0] and time.monotonic() < self.config["deadline"]:
            if self.role in ("roam", "owner", "catalog"):
                self.host = self.random.randrange(len(self.config["mounts"]))
            self.may_hold = not flags[1]
            if not self.may_hold:
                for entry in (
                    self.held_contents + self.held_entries + list(self.held_files.values())
                ):
                    self.close_quietly(entry[1])
                self.held_contents, self.held_entries, self.held_files = [], [], {}
            if flags[2 + self.host] == 1 or (flags[2 + self.host] and self.role == "roam"):
                self.connections.pop(self.host, None)
                time.sleep(0.002 if self.role == "roam" else 0.02)
                continue
            getattr(self, "run_" + self.random.choices(list(weights), list(weights.values()))[0])()
            if self.garbage and self.record_call(
                "aux",
                "remove",
                [self.garbage[-1]],
                lambda: os.unlink(self.get_path(self.garbage[-1])),
            )[0] in (None, "ENOENT"):
                self.garbage.pop()
            if self.role != "fill" and (self.config["think"] or flags[1]):
                time.sleep(self.random.expovariate(1 / max(self.config["think"], 0.004 * flags[1])))


if __name__ == "__main__":
    os.umask(0)
    signal.signal(signal.SIGUSR1, lambda *_: None)
    client = Client(json.load(open(sys.argv[1])), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4])
    client.run_audit() if client.role == "audit" else client.run_workload()
