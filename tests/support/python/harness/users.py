"""Runs calls in a child process, as another user."""
import encodings.idna  # noqa: F401. Other users may be unable to read the standard library later.
import ctypes
import errno
import os
import pickle
import signal
import struct
import sys
import traceback

from harness.system_calls import CLONE_NEWUSER, check_call_result, get_outcome, libc
from harness.verdict import SetupError


def deny_user_namespaces():
    """Installs a seccomp filter, at which clone() with CLONE_NEWUSER gives EPERM."""
    load, jump_if_equal, jump_if_set, return_value, sys_clone = 0x20, 0x15, 0x45, 0x06, 56
    instructions = [
        (load, 0, 0, 0),
        (jump_if_equal, 0, 3, sys_clone),
        (load, 0, 0, 16),
        (jump_if_set, 0, 1, CLONE_NEWUSER),
        (return_value, 0, 0, 0x50000 | errno.EPERM),
        (return_value, 0, 0, 0x7FFF0000),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    check_call_result(libc.prctl(22, 2, program, 0, 0))  # PR_SET_SECCOMP, SECCOMP_MODE_FILTER


def switch_user(uid, gid=None, groups=()):
    gid = uid if gid is None else gid
    os.setgroups(list(groups))
    os.setresgid(gid, gid, gid)
    os.setresuid(uid, uid, uid)
    libc.prctl(4, 1, 0, 0, 0)  # PR_SET_DUMPABLE, as after an execve().


def run_in_child(function, timeout=30):
    """Returns get_outcome(function) of a child process, or "SIGBUS" if that signal ends it."""
    read_end, write_end = os.pipe()
    pid = os.fork()
    if pid == 0:
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(timeout)
            with open(write_end, "wb") as output:
                pickle.dump(get_outcome(function), output)
        except BaseException:
            traceback.print_exc()
        finally:
            sys.stdout.flush()
            os._exit(0)
    os.close(write_end)
    with open(read_end, "rb") as source:
        data = source.read()
    status = os.waitpid(pid, 0)[1]
    if os.WIFSIGNALED(status) and os.WTERMSIG(status) == signal.SIGBUS:
        return "SIGBUS"
    if not data:
        raise SetupError(f"the child process ended with wait status {status} and no result")
    return pickle.loads(data)


def run_as_user(uid, function, gid=None, groups=(), timeout=30):
    def call_function():
        switch_user(uid, gid, groups)
        return function()

    return run_in_child(call_function, timeout)
