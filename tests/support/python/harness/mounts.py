"""Reads and changes the mount table, without a request to a daemon."""
import subprocess

from harness.system_calls import CLONE_NEWNS, check_call_result, libc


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


def enter_private_mount_namespace():
    check_call_result(libc.unshare(CLONE_NEWNS))
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
