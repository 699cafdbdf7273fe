"""Polls a condition until it holds or a timeout, in seconds, expires."""
import time

from harness.verdict import SetupError


def wait_until(condition, timeout=10, interval=0.02):
    """Returns the first true value of `condition()`, or False after `timeout`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return value


def wait_or_fail(condition, timeout, description, interval=0.01):
    """Returns the first true value of `condition()`, or raises SetupError after `timeout`."""
    if value := wait_until(condition, timeout, interval):
        return value
    raise SetupError(f"timeout of {timeout} s expired: {description}")
