"""Starts pools, memory servers and mounts for the scripts of this directory, and turns a test's
result into an exit status.
"""
import ctypes
import http.client
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback


def find_free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def write_file(path, data=b""):
    with open(path, "wb") as file:
        file.write(data)


def wait_until(predicate, description, timeout=20):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} after {timeout} s")
        time.sleep(0.02)


class Cluster:
    """--remote puts the pool behind a memory server, and --uring selects the io_uring transport."""

    def __init__(self, poolfs, directory):
        self.poolfs, self.directory, self.url = poolfs, directory, f"{directory}/pool"
        self.processes, self.child_ids, self.daemons, self.http_ports, self.server = (
            [],
            [],
            {},
            {},
            None,
        )

    def run_poolfs(self, *arguments, check=True):
        result = subprocess.run(
            [self.poolfs, *map(str, arguments)], capture_output=True, text=True, timeout=60
        )
        if check and result.returncode:
            raise RuntimeError(f"poolfs {arguments}: {result.stdout} {result.stderr}")
        return result

    def start_process(self, *arguments):
        with open(f"{self.directory}/log", "a") as log:
            self.processes.append(
                subprocess.Popen(
                    [self.poolfs, *map(str, arguments)],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )
            )
        return self.processes[-1]

    def start_server(self):
        self.server = self.start_process(
            "serve", f"{self.directory}/pool", "--listen", self.url[len("tcp://"):], "--threads", 2
        )
        wait_until(
            lambda: not self.run_poolfs("status", self.url, check=False).returncode, "memory server"
        )

    def create_pool(self, *options, size="256M", is_remote=False):
        self.run_poolfs("mkfs", self.url, "--size", size, *options)
        if is_remote or "--remote" in sys.argv:
            self.url = f"tcp://127.0.0.1:{find_free_port()}"
            self.start_server()

    def start_host(self, *options, url=None):
        mount = f"{self.directory}/host{len(self.daemons)}"
        os.mkdir(mount)
        self.http_ports[mount] = find_free_port()
        self.daemons[mount] = self.start_process(
            "mount",
            url or self.url,
            mount,
            "--foreground",
            "--fuse-transport",
            "uring" if "--uring" in sys.argv else "dev",
            "--http-listen",
            f"127.0.0.1:{self.http_ports[mount]}",
            *options,
        )
        wait_until(lambda: os.path.ismount(mount), f"mount at {mount}")
        return mount

    def send_request(self, mount, method, path, body=None, headers={}):
        connection = http.client.HTTPConnection("127.0.0.1", self.http_ports[mount], timeout=60)
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def start_child(self, function, *arguments):
        child_id = os.fork()
        if not child_id:
            try:
                signal.signal(signal.SIGALRM, signal.SIG_DFL)
                signal.alarm(110)
                function(*arguments)
                os._exit(0)
            except BaseException:
                traceback.print_exc()
            finally:
                os._exit(2)
        self.child_ids.append(child_id)
        return child_id

    def wait_for_child(self, child_id):
        self.child_ids.remove(child_id)
        return os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1])

    def stop_all(self):
        os.chdir("/")
        for child_id in self.child_ids:
            os.kill(child_id, signal.SIGKILL)
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait(20)
        for child_id in self.child_ids:
            os.waitpid(child_id, 0)
        for mount in self.daemons:
            subprocess.run(["umount", "--lazy", "--no-canonicalize", mount], capture_output=True)


def run_test(test_function):
    """test_function(cluster, is_control) returns a description of the bug, or None."""

    def raise_timeout(*_):
        raise TimeoutError("the test exceeded 110 s")

    poolfs, exit_status = os.path.abspath(sys.argv[1]), 2
    # A private /dev/shm takes the pool and the state files of killed daemons, and disappears with
    # this process.
    if (
        ctypes.CDLL(None).unshare(0x20000)
        or subprocess.run(
            "mount --make-rprivate / && mount -t tmpfs record /dev/shm", shell=True
        ).returncode
    ):
        print("SETUP FAILED: cannot create a mount namespace")
        sys.exit(2)
    cluster = Cluster(poolfs, tempfile.mkdtemp(prefix="record-", dir="/dev/shm"))
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(110)
    try:
        bug = test_function(cluster, "--control" in sys.argv)
        exit_status, verdict = (1, f"BUG: {bug}") if bug else (0, "PASS")
    except Exception as exception:
        traceback.print_exc()
        verdict = f"SETUP FAILED: {exception!r}"
    finally:
        signal.alarm(0)
        cluster.stop_all()
    if "--log" in sys.argv:
        print(read_file(f"{cluster.directory}/log").decode()[-4000:])
    shutil.rmtree(cluster.directory, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(exit_status)
