"""Reads a file of the base image with O_DIRECT into a mapping."""
import ctypes
import mmap
import os
import time

from harness.files import read_file, write_file
from harness.system_calls import get_errno_name
from harness.verdict import SetupError


def read_base_file_into_mapping(cluster, is_sealed, should_compare):
    """Reads a base file with O_DIRECT into a mapping for 10 s, while another process maps the same
    file. Returns a description of a hang or, with `should_compare`, of lost data. Ends a hang by a
    forced unmount.
    """
    if cluster.arguments.transport != "dev":
        raise SetupError(
            "--transport uring is refused: its deadlock can survive a forced unmount, until a"
            " reboot"
        )
    size, base, progress = 1 << 20, f"{cluster.directory}/base", mmap.mmap(-1, 8)
    os.makedirs(f"{base}/usr")
    write_file(f"{base}/usr/source", b"a" * size + b"b" * size)
    first, second = cluster.start_hosts(
        2, ["--base", base] + (["--seal", "usr"] if is_sealed else [])
    )
    write_file(f"{first}/target", bytes(size))

    def map_repeatedly():
        descriptor = os.open(f"{first}/target", os.O_RDONLY)
        for _ in range(10**5):
            if get_errno_name(lambda: mmap.mmap(descriptor, 4096, prot=mmap.PROT_READ).close()):
                return
            time.sleep(0.001)

    def read_repeatedly():
        source = os.open(f"{first}/usr/source", os.O_RDONLY | os.O_DIRECT)
        mapping = mmap.mmap(os.open(f"{first}/target", os.O_RDWR), size)
        deadline, index = time.monotonic() + 10, 0
        while time.monotonic() < deadline:
            index += 1
            progress[:] = index.to_bytes(8, "little")
            try:
                read_size = os.preadv(source, [mapping], index % 2 * size)
                mapping.flush()
            except OSError:
                continue
            lost_size = read_size - read_file(f"{second}/target")[:read_size].count(
                b"ab"[index % 2]
            )
            if lost_size and should_compare:
                print(f"the file lacks {lost_size} of the {read_size} bytes of read {index}")
                return 1

    cluster.start_child(map_repeatedly)
    reader_pid = cluster.start_child(read_repeatedly)
    last_progress, last_time = None, 0
    while not os.waitid(os.P_PID, reader_pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
        if progress[:] != last_progress:
            last_progress, last_time = progress[:], time.monotonic()
        elif time.monotonic() > last_time + 5:
            ctypes.CDLL(None).umount2(first.encode(), 1)  # MNT_FORCE
            return f"read {int.from_bytes(last_progress, 'little')} did not return within 5 s"
        time.sleep(0.05)
    status = cluster.wait_for_child(reader_pid)
    if status not in (0, 1):
        raise SetupError(f"the reading process ended with status {status}")
    return "a read into a mapping and its msync succeeded, but data is lost" if status else None
