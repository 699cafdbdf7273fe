"""Calls the C library, and turns an errno into a value that a script can compare."""
import ctypes
import errno
import os


libc = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNS = 0x20000
CLONE_NEWUSER = 0x10000000


def check_call_result(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def get_outcome(function):
    """Returns the result of `function`, or the name of its errno."""
    try:
        return function()
    except OSError as error:
        return errno.errorcode.get(error.errno, repr(error))


def get_errno_name(function, *arguments):
    """Returns None if the call succeeds."""
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None
