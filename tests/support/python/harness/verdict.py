"""Maps the result of a script to the verdict and exit status that regressions/run reads."""
import os
import signal
import sys
import traceback


class SetupError(RuntimeError):
    """The script could not reach the state that it tests."""


class ScriptTimeout(Exception):
    """Is neither a SetupError nor an OSError, since scripts catch those as outcomes of a step."""


def get_binary():
    return os.path.abspath(next(text for text in sys.argv[1:] if not text.startswith("--")))


def is_control_run():
    return "--control" in sys.argv


def exit_with_verdict(find_bug, timeout):
    """`find_bug()` returns a description of the bug, a list of such descriptions, or None."""

    def raise_timeout(*_):
        raise ScriptTimeout(f"the script exceeded {timeout} s")

    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(timeout)
    try:
        bug = find_bug()
        description = "; ".join(bug) if isinstance(bug, list) else bug
        status, verdict = (1, f"BUG: {description}") if bug else (0, "OK")
    except Exception as error:
        traceback.print_exc()
        status, verdict = 2, f"SET-UP FAILED: {error!r}"
    print(verdict, flush=True)
    os._exit(status)  # A thread of the script can still be blocked.


def run_with_cluster(create_cluster, test, timeout):
    """Exits with the verdict of `test(cluster, is_control)`. `timeout` excludes the removal."""

    def find_bug():
        with create_cluster() as cluster:
            try:
                return test(cluster, is_control_run())
            finally:
                signal.alarm(0)

    exit_with_verdict(find_bug, timeout)
