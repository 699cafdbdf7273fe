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
