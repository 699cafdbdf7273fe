"""Starts a pool and its mounts as separate processes, and maps a test's result to an exit status.
"""
import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback


class SetupError(Exception):
    pass


def wait_until(condition, timeout, description):
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise SetupError(f"timeout of {timeout} s expired: {description}")
        time.sleep(0.01)
    return value


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def write_file(path, content):
    with open(path, "wb") as file:
        file.write(content)


class Cluster:
    def __init__(self, arguments):
        self.arguments = arguments
        self.binary = os.path.abspath(arguments.binary)
        self.directory = tempfile.mkdtemp(prefix="posix-", dir="/dev/shm")
        os.chmod(self.directory, 0o755)
        self.pool = self.url = f"{self.directory}/pool"
        self.server = None
        self.daemons = []
        self.mount_points = []
        self.child_pids = set()

    def start_daemon(self, name, *command):
        with open(f"{self.directory}/{name}.log", "ab") as log:
            return subprocess.Popen(
                [self.binary, *command], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def start_hosts(self, host_count, mkfs_options=(), mount_options=(), size="256M"):
        subprocess.run(
            [self.binary, "mkfs", self.pool, "--size", size, *mkfs_options],
            check=True,
            capture_output=True,
            timeout=60,
        )
        if self.arguments.backend == "tcp":
            self.server = self.start_daemon(
                "server", "serve", self.pool, "--listen", "127.0.0.1:0", "--threads", "2"
            )
            match = wait_until(
                lambda: re.search(
                    rb"127\.0\.0\.1:([1-9]\d*)", read_file(f"{self.directory}/server.log")
                ),
                20,
                "the server's address",
            )
            self.url = f"tcp://127.0.0.1:{int(match[1])}"
        return [self.add_host(mount_options) for _ in range(host_count)]

    def add_host(self, mount_options=()):
        name = f"host{len(self.mount_points)}"
        path = f"{self.directory}/{name}"
        os.mkdir(path)
        self.mount_points.append(path)
        self.daemons.append(
            self.start_daemon(
                name,
                "mount",
                self.url,
                path,
                "--foreground",
                "--fuse-transport",
                self.arguments.transport,
                *mount_options,
            )
        )
        wait_until(
            lambda: f" {path} ".encode() in read_file("/proc/self/mountinfo"),
            30,
            f"the mount of {name}",
        )
        os.stat(path)
        return path

    def start_child(self, function, *arguments):
        """Runs `function` in a process whose exit status is its result. SIGALRM ends it after 100
        s.
        """
        sys.stdout.flush()
        pid = os.fork()
        if pid != 0:
            self.child_pids.add(pid)
            return pid
        status = 99
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.alarm(100)
            status = function(*arguments) or 0
        except BaseException:
            traceback.print_exc()
        finally:
            sys.stdout.flush()
            os._exit(status)

    def wait_for_child(self, pid):
        status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        self.child_pids.discard(pid)
        return status

    def kill_child(self, pid):
        os.kill(pid, signal.SIGKILL)
        return self.wait_for_child(pid)

    def stop_all(self):
        processes = self.daemons + ([self.server] if self.server else [])
        for process in processes:
            process.send_signal(signal.SIGCONT)
        for pid in self.child_pids:
            os.kill(pid, signal.SIGKILL)
        for process in processes:
            process.terminate()
            try:
                process.wait(5)
            except subprocess.TimeoutExpired:
                process.kill()
        for path in self.mount_points:
            subprocess.run(["umount", "-l", path], capture_output=True, timeout=10)
        if self.arguments.verbose:
            for name in sorted(os.listdir(self.directory)):
                if name.endswith(".log"):
                    print(f"--- {name}\n" + read_file(f"{self.directory}/{name}").decode()[-1500:])
        shutil.rmtree(self.directory, ignore_errors=True)


def run_test(test, backend="mapped"):
    """`test(cluster, is_control)` returns a description of the bug, or None."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("binary")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--backend", choices=["mapped", "tcp"], default=backend)
    parser.add_argument("--transport", choices=["dev", "uring"], default="dev")
    parser.add_argument("--variant", default="")
    parser.add_argument("--verbose", action="store_true")
    arguments = parser.parse_args()

    def raise_timeout(*_):
        raise SetupError("the test was terminated or exceeded 100 s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.signal(signal.SIGTERM, raise_timeout)
    signal.alarm(100)
    cluster = Cluster(arguments)
    try:
        failure = test(cluster, arguments.control)
        status, verdict = (1, f"BUG: {failure}") if failure else (0, "OK")
    except Exception as error:
        traceback.print_exc()
        status, verdict = 2, f"SET-UP FAILED: {error!r}"
    finally:
        signal.alarm(0)
        os.chdir("/")
        cluster.stop_all()
    print(verdict, flush=True)
    os._exit(status)
