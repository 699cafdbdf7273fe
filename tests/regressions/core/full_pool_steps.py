"""Fills the data heap of a pool."""
import errno


def fill_data_heap(path):
    """Writes `path`, and files beside it, until not even one block fits."""
    with open(path, "ab", buffering=0) as output:
        for size in (1 << 20, 1 << 16, 4096):
            try:
                for _ in range(1 << 16):
                    output.write(b"f" * size)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
    # An append also needs blocks for its extent nodes, so small files take the rest.
    try:
        for index in range(1 << 10):
            with open(f"{path}.{index}", "wb", buffering=0) as output:
                output.write(b"f")
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
