"""Pauses a mount's daemon. Other areas link to this file."""
import contextlib
import os
import signal
import time


def read_thread_states(pid):
    states = set()
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            with open(f"/proc/{pid}/task/{thread_id}/stat") as file:
                states.add(file.read().rsplit(") ", 1)[1][0])
    return states


def pause_daemon(daemon):
    """Sends SIGSTOP, and returns once no thread of `daemon` can execute in user mode.

    waitpid() with WUNTRACED can block forever: a thread that is in a system call on the daemon's
    own mount stays in state D until SIGCONT. Once one thread is in state T, the kernel stops every
    other thread before its return to user mode.
    """
    daemon.send_signal(signal.SIGSTOP)
    while "T" not in read_thread_states(daemon.pid) or read_thread_states(daemon.pid) - {"T", "D"}:
        if daemon.poll() is not None:
            raise RuntimeError(f"process {daemon.pid} exited with status {daemon.returncode}")
        time.sleep(0.0002)
