"""Uses up the records of a small pool."""
import fcntl
import os

from harness.files import write_file
from harness.system_calls import get_errno_name

MKFS_OPTIONS = ["--max-entries", "2000"]


def use_all_records(host):
    """An empty file takes several records, and an extended attribute takes one."""
    file_count = 0
    while not get_errno_name(write_file, f"{host}/{file_count}", b""):
        file_count += 1
    for index in range(min(file_count, 200)):
        get_errno_name(os.setxattr, f"{host}/{index}", "user.key", b"value")
    # Locks take the records that reclamation frees later.
    for index in range(100):
        descriptor = os.open(f"{host}/{index}", os.O_RDONLY)
        get_errno_name(fcntl.flock, descriptor, fcntl.LOCK_EX)
