"""Helpers for tests of fallocate() reservations on a full pool."""
import os
import signal
import subprocess
import time

from harness.verdict import SetupError
from full_pool_steps import fill_data_heap

BLOCK_SIZE = 4096


def fill_pool(mount_point):
    """Fills the data heap, also with the reservations that idle workers return after 2 s."""
    fill_data_heap(f"{mount_point}/filler")
    time.sleep(2.5)
    fill_data_heap(f"{mount_point}/later_filler")


def reserve_file(path, size, keeps_size=False):
    open(path, "wb").close()
    command = ["fallocate", *(["--keep-size"] if keeps_size else []), "--length", str(size), path]
    if subprocess.run(command, timeout=30).returncode != 0:
        raise SetupError(f"cannot reserve {size} bytes in {path}")


def start_child(function, *arguments):
    """Runs function(*arguments) in a child process. Its result is a string or None."""
    read_end, write_end = os.pipe()
    process_id = os.fork()
    if process_id == 0:
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(90)
            os.write(write_end, (function(*arguments) or "").encode())
        except BaseException as error:
            os.write(write_end, repr(error).encode())
        finally:
            os._exit(0)
    os.close(write_end)
    return process_id, read_end


def wait_for_child(child):
    """Returns the child's result, or the name of the signal that has ended it."""
    process_id, read_end = child
    status = os.waitpid(process_id, 0)[1]
    message = os.read(read_end, 4096).decode()
    os.close(read_end)
    return signal.Signals(os.WTERMSIG(status)).name if os.WIFSIGNALED(status) else message or None
