"""Starts a pool, a memory server and mounts as separate processes, and removes them again."""
import hashlib
import http.client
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

KIB = 1 << 10
MIB = 1 << 20


class SetupError(Exception):
    pass


def find_free_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def wait_until(condition, timeout, interval=0.02):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def is_mounted(path):
    with open("/proc/self/mountinfo", errors="surrogateescape") as mounts:
        return any(line.split()[4] == path for line in mounts)


def make_digest(key):
    return hashlib.sha256(str(key).encode()).hexdigest()


def write_file(path, size):
    with open(path, "wb", buffering=0) as output:
        while size > 0:
            size -= output.write(b"x" * min(size, MIB))


def publish_entry(tree, key, size):
    """Writes a temporary file in `tree`, and renames it to cas/DIGEST."""
    os.makedirs(f"{tree}/cas", exist_ok=True)
    path = f"{tree}/cas/{make_digest(key)}"
    write_file(f"{path}.part", size)
    os.rename(f"{path}.part", path)
    return path


def append_until_error(descriptor, max_size, chunk_size=MIB):
    """Returns the written size, and the errno that ended the writes, or 0."""
    size = 0
    try:
        while size < max_size:
            size += os.write(descriptor, b"f" * chunk_size)
    except OSError as error:
        return size, error.errno
    return size, 0


def fill_pool(path):
    """Appends to `path` until not even one block can be written."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    size = sum(append_until_error(descriptor, 4096 * MIB, chunk)[0] for chunk in (MIB, 4 * KIB))
    os.close(descriptor)
    return size


def measure_directory(directory):
    """Returns the number of files below `directory`, and their size in whole 4 KiB blocks."""
    sizes = {}
    for parent, _, names in os.walk(directory):
        for name in names:
            try:
                status = os.lstat(f"{parent}/{name}")
            except OSError:
                continue
            sizes[status.st_ino] = -(-status.st_size // 4096) * 4096
    return len(sizes), sum(sizes.values())


class Host:
    def __init__(self, path, port, process):
        self.path, self.port, self.process = path, port, process

    def send_request(self, method, path, body=None, headers=None, timeout=30):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        try:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()


class Cluster:
    def __init__(self, binary, size="256M", mkfs_options=(), is_remote=False):
        self.binary = binary
        self.directory = tempfile.mkdtemp(prefix="listener-", dir="/dev/shm")
        os.chmod(self.directory, 0o755)
        self.pool_file = self.pool = f"{self.directory}/pool"
        self.mkfs_options = ["--size", size, "--temporary", *mkfs_options]
        self.is_remote = is_remote or "--remote" in sys.argv
        self.hosts, self.server = [], None

    def __enter__(self):
        try:
            self.run_command("mkfs", self.pool_file, *self.mkfs_options)
            if self.is_remote:
                self.server_port = find_free_port()
                self.pool = f"tcp://127.0.0.1:{self.server_port}"
                self.start_server()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for host in self.hosts:
            self.stop_host(host)
        if self.server:
            self.server.kill()
            self.server.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments, check=True, timeout=60):
        result = subprocess.run(
            [self.binary, *arguments], capture_output=True, text=True, timeout=timeout
        )
        if check and result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_process(self, name, *arguments):
        with open(f"{self.directory}/{name}.log", "ab") as log:
            return subprocess.Popen([self.binary, *arguments], stdout=log, stderr=log)

    def start_server(self):
        self.server = self.start_process(
            "server",
            "serve",
            self.pool_file,
            "--threads",
            "2",
            "--listen",
            f"127.0.0.1:{self.server_port}",
        )
        if not wait_until(lambda: is_listening(self.server_port), 20):
            raise SetupError("the memory server does not listen after 20 s")

    def start_host(self, *options, pool=None, transport="dev"):
        name = f"host{len(self.hosts)}"
        path, port = f"{self.directory}/{name}", find_free_port()
        os.mkdir(path)
        process = self.start_process(
            name,
            "mount",
            pool or self.pool,
            path,
            "--foreground",
            "--fuse-transport",
            transport,
            "--http-listen",
            f"127.0.0.1:{port}",
            *options,
        )
        host = Host(path, port, process)
        self.hosts.append(host)
        if (
            not wait_until(lambda: is_mounted(path) or process.poll() is not None, 20)
            or process.poll() is not None
        ):
            raise SetupError(f"{name} is not mounted: {open(f'{path}.log').read()}")
        return host

    def kill_host(self, host):
        host.process.kill()
        host.process.wait()
        if is_mounted(host.path):
            subprocess.run(["umount", "--lazy", host.path], capture_output=True, timeout=20)

    def stop_host(self, host):
        host.process.send_signal(signal.SIGCONT)
        host.process.terminate()
        wait_until(lambda: host.process.poll() is not None, 5)
        self.kill_host(host)

    def create_tree(self, path, *options):
        self.run_command("cache", "create", path, *options)
        return path

    def get_status(self):
        return json.loads(self.run_command("status", self.pool, "--json").stdout)


def run_test(test):
    """Calls test(binary, is_control), which returns a list of violations."""

    def raise_timeout(*_):
        raise SetupError("the test has taken more than 110 s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(110)
    try:
        binary = next(argument for argument in sys.argv[1:] if not argument.startswith("--"))
        violations = test(os.path.abspath(binary), "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED")
        sys.exit(2)
    print(f"BUG: {'; '.join(violations)}" if violations else "OK")
    sys.exit(1 if violations else 0)


def get_tree_size(cluster):
    """Returns the size in bytes that `poolfs status` reports for the only cache tree."""
    return cluster.get_status()["cache_trees"][0]["size"]


def start_gateway(cluster, *options, port=None, user=None, pool=None, host_name=None):
    name, port = f"{cluster.directory}/gateway{len(cluster.hosts)}", port or find_free_port()
    prefix = (
        ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', host_name]
        if host_name
        else []
    )
    with open(f"{name}.log", "ab") as log:
        process = subprocess.Popen(
            [
                *prefix,
                cluster.binary,
                "gateway",
                pool or cluster.pool,
                "--http-listen",
                f"127.0.0.1:{port}",
                *options,
            ],
            stdout=log,
            stderr=log,
            user=user,
            group=user,
            extra_groups=None if user is None else [],
        )
    host = Host(name, port, process)
    cluster.hosts.append(host)
    wait_until(lambda: is_listening(port) or process.poll() is not None, 20)
    if process.poll() is not None or host.send_request("GET", "/readyz")[0] != 200:
        raise SetupError(f"the gateway is not ready: {open(f'{name}.log').read()}")
    return host


def begin_upload(host, path, size, first_part):
    """Returns a connection that has sent the headers of a PUT of `size` bytes, and `first_part`."""
    connection = http.client.HTTPConnection("127.0.0.1", host.port, timeout=60)
    connection.putrequest("PUT", path)
    connection.putheader("Content-Length", str(size))
    connection.endheaders()
    connection.send(first_part)
    return connection
