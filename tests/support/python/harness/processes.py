"""Runs, pauses and stops processes."""
import contextlib
import os
import signal
import subprocess
import time

from harness.verdict import SetupError


def run_checked(*arguments, input=None):
    result = subprocess.run(arguments, input=input, capture_output=True, text=True, timeout=30)
    if result.returncode != 0:
        raise SetupError(f"{' '.join(arguments)}: {result.stderr.strip()}")
    return result.stdout


def stop_process(process, signal_number=signal.SIGTERM):
    if process.poll() is None:
        process.send_signal(signal_number)
        process.send_signal(signal.SIGCONT)
    try:
        process.wait(5)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait(30)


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
            raise SetupError(f"process {daemon.pid} exited with status {daemon.returncode}")
        time.sleep(0.0002)
