"""Starts poolfs processes for one test script, and removes them afterwards."""

import errno
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

SCRIPT_TIMEOUT_SECONDS = 110


class SetupError(Exception):
    """The script could not reach the state that it tests."""


def find_free_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def wait_until(predicate, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(0.02)
    return False


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def is_mounted(mount_point):
    with open("/proc/self/mountinfo", errors="surrogateescape") as mount_table:
        return any(line.split()[4] == mount_point for line in mount_table)


def get_error_name(function, *arguments):
    """Returns the errno name that function(*arguments) raises, or None if it succeeds."""
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


def write_file(path, content):
    with open(path, "wb", buffering=0) as output:
        if content and output.write(content) != len(content):
            raise OSError(errno.ENOSPC, "short write")


class Mount:
    def __init__(self, path, process, log_path):
        self.path = path
        self.process = process
        self.log_path = log_path

    def read_log(self):
        with open(self.log_path) as log:
            return log.read()


class Cluster:
    """One pool file, with its memory server and its mounts."""

    def __init__(self, binary):
        self.binary = binary
        self.directory = tempfile.mkdtemp(prefix="core-", dir="/dev/shm")
        self.pool_path = os.path.join(self.directory, "pool")
        self.processes = []
        self.mount_points = []
        self.server = None

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [self.binary, *arguments], capture_output=True, text=True, timeout=60
        )
        if check and result.returncode != 0:
            raise SetupError(f"poolfs {' '.join(arguments)}: {result.stdout}{result.stderr}")
        return result

    def make_pool(self, *options):
        self.run_command("mkfs", self.pool_path, "--temporary", *options)

    def get_status(self):
        return json.loads(self.run_command("status", self.pool_path, "--json").stdout)

    def start_process(self, name, arguments, environment=None):
        log_path = os.path.join(self.directory, name + ".log")
        with open(log_path, "a") as log:
            process = subprocess.Popen(
                [self.binary, *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**os.environ, **(environment or {})},
            )
        self.processes.append(process)
        return process, log_path

    def start_server(self, pool_path=None):
        """Returns the URL of the server."""
        port = find_free_port()
        self.server, _ = self.start_process(
            f"server-{port}",
            [
                "serve",
                pool_path or self.pool_path,
                "--listen",
                f"127.0.0.1:{port}",
                "--threads",
                "2",
            ],
        )
        if not wait_until(lambda: is_listening(port), 15):
            raise SetupError(f"no server listens on port {port}")
        return f"tcp://127.0.0.1:{port}"

    def start_mount(self, name, location, *options, environment=None):
        path = os.path.join(self.directory, name)
        os.makedirs(path, exist_ok=True)
        self.mount_points.append(path)
        process, log_path = self.start_process(
            name,
            ["mount", location, path, "--foreground", "--fuse-transport", "dev", *options],
            environment,
        )
        mount = Mount(path, process, log_path)
        if not wait_until(lambda: is_mounted(path), 20):
            raise SetupError(f"cannot mount {location}: {mount.read_log()}")
        return mount

    def remove_all(self):
        for process in reversed(self.processes):
            process.kill()
        for path in self.mount_points:
            subprocess.run(
                ["umount", "--lazy", "--no-canonicalize", path], capture_output=True, timeout=10
            )
        for process in self.processes:
            process.wait(10)
        shutil.rmtree(self.directory, ignore_errors=True)

    def stop_processes(self):
        for process in self.processes:
            process.send_signal(signal.SIGCONT)
        for process in reversed(self.processes):
            process.terminate()
            try:
                process.wait(4)
            except subprocess.TimeoutExpired:
                pass


def run_script(find_violation):
    """Calls find_violation(cluster, is_control), which returns a description or None, and exits."""
    arguments = [argument for argument in sys.argv[1:] if argument != "--control"]
    if len(arguments) != 1:
        print(f"usage: {sys.argv[0]} POOLFS_BINARY [--control]")
        sys.exit(2)

    def raise_timeout(*_):
        raise SetupError(f"the script ran for more than {SCRIPT_TIMEOUT_SECONDS} s")

    # One CPU for all processes avoids the wake-up latency of idle virtual CPUs in each FUSE
    # request.
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {cpus[os.getpid() % len(cpus)]})
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(SCRIPT_TIMEOUT_SECONDS)
    cluster = Cluster(os.path.abspath(arguments[0]))
    try:
        violation = find_violation(cluster, "--control" in sys.argv)
        exit_status, verdict = (1, f"FAIL: {violation}") if violation else (0, "PASS")
    except Exception as error:
        traceback.print_exc()
        exit_status, verdict = 2, f"SETUP FAILED: {error!r}"
    finally:
        signal.alarm(0)
        cluster.stop_processes()
        cluster.remove_all()
    print(verdict, flush=True)
    os._exit(exit_status)
