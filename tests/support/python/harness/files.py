"""Reads and writes whole files."""
import errno
import os


KIB = 1 << 10
MIB = 1 << 20


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def try_read_file(path):
    """Returns the content, or the OSError."""
    try:
        return read_file(path)
    except OSError as error:
        return error


def write_file(path, content, mode=None, owner=None):
    with open(path, "wb") as output:
        output.write(content)
    if owner:
        os.chown(path, *owner)
    if mode is not None:
        os.chmod(path, mode)


def write_with_parents(path, content):
    """Creates the missing directories of `path`. `content` is text or bytes."""
    os.makedirs(os.path.dirname(path), exist_ok=True)
    write_file(path, content.encode() if isinstance(content, str) else content)


def write_unbuffered(path, content):
    """Makes at most one write() call."""
    with open(path, "wb", buffering=0) as output:
        if content and output.write(content) != len(content):
            raise OSError(errno.ENOSPC, "short write")


def write_sized_file(path, size):
    """Writes `size` bytes, in calls of at most 1 MiB."""
    with open(path, "wb", buffering=0) as output:
        while size > 0:
            size -= output.write(b"x" * min(size, MIB))


def make_directory(path, mode=0o755, owner=None):
    os.mkdir(path)
    if owner:
        os.chown(path, *owner)
    os.chmod(path, mode)
    return path


def get_stat_errno(path):
    try:
        os.lstat(path)
    except OSError as error:
        return error.errno
    return 0


def list_partition_paths(mount_point, partition_count=3):
    """Returns one path for each partition: the root's names of two hexadecimal digits rotate over
    the partitions, from a random one on."""
    return [f"{mount_point}/{index:02x}" for index in range(partition_count)]


def write_partitions(mount_point, content, partition_count=3):
    """Writes one file with `content` to each partition."""
    for path in list_partition_paths(mount_point, partition_count):
        write_file(path, content)


def read_partitions(mount_point, expected, partition_count=3):
    """Returns `expected` if each file of write_partitions() has it, or else the first result."""
    results = map(try_read_file, list_partition_paths(mount_point, partition_count))
    return next((result for result in results if result != expected), expected)
