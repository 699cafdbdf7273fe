"""Fills the data heap of a pool."""
import errno

BLOCK_SIZE = 4096


def fill_data_heap(path):
    for index, size in enumerate([1 << 20, 1 << 16, *[BLOCK_SIZE] * 20]):
        try:
            with open(f"{path}{index}", "ab", buffering=0) as file:
                for _ in range(1 << 16):
                    file.write(b"f" * size)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
