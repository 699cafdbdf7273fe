"""Upgrades a pool of version 1.1, which adds a checksum file for its base image.

The archive has the result of that version's `mkfs pool --size 32M --base image`, where `image` has
`a-zeros` (8 MiB of zeros) and `b-numbers` (CONTENT)."""
import os
import struct
import subprocess

from harness.files import read_file

ARCHIVE = os.path.join(os.path.dirname(__file__), "../../format/version2.unchecked-base.tar.gz")
CONTENT = "".join(f"{number}\n" for number in range(1, 1001)).encode()
CHECKSUM_FILE_SIZE = 2049 * 4


def is_base_file_readable(root):
    try:
        return read_file(f"{root}/b-numbers") == CONTENT
    except OSError:
        return False


def create_upgraded_pool(fixture):
    """Returns the pool's path, and the offset of the checksum of CONTENT."""
    subprocess.run(["tar", "-xzf", ARCHIVE, "-C", fixture.directory], check=True)
    pool = fixture.get_path("pool")
    fixture.run_command("upgrade", pool)
    image = read_file(pool)
    record_count, block_count = struct.unpack_from("<2Q", image, 168)
    record_heap = (4096 + struct.unpack_from("<Q", image, 136)[0] + 4095) // 4096 * 4096
    data_heap = (record_heap + record_count * 192 + 4095) // 4096 * 4096
    # It is the only checksum in the last block of the file.
    (offset,) = (offset for offset in range(data_heap, data_heap + block_count * 4096, 4096)
                 if 0 < len(image[offset:offset + 4096].rstrip(b"\0")) <= 4)
    return pool, offset
