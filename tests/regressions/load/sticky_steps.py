"""Sets fs.protected_regular for one daemon, and creates a file to which it applies."""
import os
import subprocess

from harness.files import write_file


def enable_regular_protection(cluster, mount):
    """Covers the sysctl with a file, in the mount namespace of the daemon of `mount`."""
    level_path = f"{cluster.directory}/level"
    write_file(level_path, b"1\n")
    subprocess.run(
        ["nsenter", "--mount", "--pid", "--target", str(cluster.daemons[mount].pid)]
        + ["mount", "--bind", level_path, "/proc/sys/fs/protected_regular"],
        check=True,
    )


def create_protected_file(directory, link_path):
    """Creates another user's `directory`/file in a new sticky directory, and a hard link to it."""
    os.mkdir(directory)
    os.chmod(directory, 0o1777)
    write_file(f"{directory}/file", b"")
    os.chown(f"{directory}/file", 1234, 1234)
    os.link(f"{directory}/file", link_path)


def can_write(path):
    try:
        os.close(os.open(path, os.O_WRONLY))
        return True
    except PermissionError:
        return False
