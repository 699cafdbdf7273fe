"""Mounts a tmpfs inside a poolfs mount, and checks the renames that it must prevent."""
import ctypes
import errno
import os
import subprocess
import time

from harness.files import read_file, write_file
from harness.system_calls import get_errno_name


def expire_mount(path):
    """Calls umount2() with MNT_EXPIRE, which gives "EAGAIN" unless nothing has used the mount since
    the previous such call. Returns None after unmounting `path`.
    """
    if ctypes.CDLL(None, use_errno=True).umount2(path.encode(), 4) == 0:
        return None
    return errno.errorcode[ctypes.get_errno()]


def mount_tmpfs(path):
    """Creates the directory `path`, and mounts a tmpfs with the file `data` on it."""
    os.makedirs(path, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "scratch", path], check=True)
    write_file(f"{path}/data", b"content")


def unmount_tmpfs(path):
    subprocess.run(["umount", "--lazy", path], check=True)


def wait_for_mount_mark(path, is_expected=True):
    """Returns a description of the bug, unless `path` gets or loses another host's mount mark. The
    probe is a rename onto a directory that is not empty, so it moves nothing.
    """
    os.makedirs(f"{path}.probe/entry", exist_ok=True)
    error, deadline = "EBUSY" if is_expected else "ENOTEMPTY", time.monotonic() + 30
    while get_errno_name(os.rename, path, f"{path}.probe") != error:
        if time.monotonic() > deadline:
            return f"a rename of {path} onto a directory with entries does not give {error}"
        time.sleep(0.01)
    return None


def check_refused_renames(source, target, tmpfs_path, rename=os.rename):
    """Returns a description of the bug, unless 100 renames give EBUSY, change neither name, and
    leave the file of mount_tmpfs() at `tmpfs_path`.
    """

    def get_inode_numbers():
        return [os.path.exists(path) and os.stat(path).st_ino for path in (source, target)]

    inode_numbers = get_inode_numbers()
    for rename_count in range(1, 101):
        if (error := get_errno_name(rename, source, target)) != "EBUSY":
            return f"rename {rename_count} of {source} gave {error}, expected EBUSY"
        if get_inode_numbers() != inode_numbers:
            return f"rename {rename_count} of {source} gave EBUSY, but has changed a name"
        if error := get_errno_name(read_file, f"{tmpfs_path}/data"):
            return f"the file in the tmpfs gives {error} after {rename_count} renames"
    return None


def check_remote_renames(source, target, tmpfs_path):
    """Like check_refused_renames(), for another host than that of the tmpfs. Then unmounts the
    tmpfs, and waits until the rename is permitted.
    """
    failure = wait_for_mount_mark(source) or check_refused_renames(source, target, tmpfs_path)
    if failure:
        return failure
    unmount_tmpfs(tmpfs_path)
    return wait_for_mount_mark(source, is_expected=False)
