"""Reads and changes the mount table, without a request to a daemon."""
import os
import subprocess

from harness.system_calls import CLONE_NEWNS, check_call_result, libc

AT_FDCWD = -100
FSCONFIG_CMD_RECONFIGURE = 7


def read_mount_table():
    """Returns the mount point and the device number of each mount."""
    with open("/proc/self/mountinfo", errors="surrogateescape") as lines:
        return [(fields[4], fields[2]) for fields in map(str.split, lines)]


def list_mounts(mount_point):
    """Returns the device number of each mount on `mount_point`."""
    return [device for path, device in read_mount_table() if path == mount_point]


def is_mounted(mount_point):
    return bool(list_mounts(mount_point))


def detach_mount(mount_point):
    if is_mounted(mount_point):
        command = ["umount", "--lazy", "--no-canonicalize", "--internal-only", mount_point]
        subprocess.run(command, capture_output=True, timeout=20)


def drop_unused_entries(mount_point):
    """A reconfiguration shrinks the entry cache of that mount alone, and changes no option."""
    context = libc.fspick(AT_FDCWD, os.fsencode(mount_point), 0)
    check_call_result(context)
    check_call_result(libc.fsconfig(context, FSCONFIG_CMD_RECONFIGURE, None, None, 0))
    os.close(context)


def enter_private_mount_namespace():
    check_call_result(libc.unshare(CLONE_NEWNS))
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
