"""Starts a pool, a memory server and mounts as separate processes, and removes them again."""
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback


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


def write_file(path, content):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "wb") as output:
        output.write(content.encode() if isinstance(content, str) else content)


def find_go():
    """Returns a go command of version 1.24 or later, from $GO or $PATH."""
    go = os.environ.get("GO") or shutil.which("go")
    if not go:
        raise SetupError("neither $GO nor $PATH has a go command")
    version = subprocess.run([go, "env", "GOVERSION"], capture_output=True, text=True).stdout
    if int(version.split(".")[1]) < 24:
        raise SetupError(f"{go} has version {version.strip()}, and 1.24 is required")
    return go


class Host:
    def __init__(self, path, port, options, address="127.0.0.1"):
        self.path, self.port, self.options, self.process = path, port, options, None
        self.address = f"{address}:{port}"
        self.url = f"http://{self.address}"


class Client:
    """A single-threaded Python process that evaluates one expression for each input line."""

    SOURCE = """
import errno, fcntl, mmap, os, resource, sys
def run_child(descriptor):
    process_id = os.fork()
    if process_id == 0:
        os._exit(0)
    return os.waitpid(process_id, 0)[1]
for line in sys.stdin:
    try:
        result = repr(eval(line))
    except OSError as error:
        result = errno.errorcode[error.errno]
    print(result, flush=True)
"""

    def __init__(self, prefix, **options):
        self.process = subprocess.Popen(
            [*prefix, "/usr/bin/python3", "-S", "-c", self.SOURCE],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            **options,
        )

    def evaluate_expression(self, expression, timeout=40):
        """Returns the repr() of the result, or the name of the errno."""
        self.process.stdin.write(expression + "\n")
        self.process.stdin.flush()
        if not select.select([self.process.stdout], [], [], timeout)[0]:
            return "TIMEOUT"
        return self.process.stdout.readline().strip()

    def open_file(self, path, flags="os.O_RDONLY"):
        """Makes enough calls on the mount for `poolfs run` to connect, then opens `path`."""
        self.evaluate_expression(f"len([os.stat({path!r}) for _ in range(40)])")
        result = self.evaluate_expression(f"os.open({path!r}, {flags})")
        if not result.isdigit():
            raise SetupError(f"opening {path} gives {result}")
        return int(result)


class Cluster:
    def __init__(self, binary, size="256M", mkfs_options=(), is_remote=False):
        self.binary = binary
        self.directory = tempfile.mkdtemp(prefix="connectors-", dir="/dev/shm")
        os.chmod(self.directory, 0o755)
        self.pool_file = self.pool = f"{self.directory}/pool"
        self.mkfs_options = ["--size", size, "--temporary", *mkfs_options]
        self.is_remote = is_remote or "--remote" in sys.argv
        self.hosts, self.clients, self.server = [], [], None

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
        for process in [self.server, *(host.process for host in self.hosts)]:
            if process:
                process.send_signal(signal.SIGCONT)
        for client in self.clients:
            client.process.kill()
        for host in self.hosts:
            host.process.terminate()
            wait_until(lambda: host.process.poll() is not None, 5)
            self.kill_host(host)
        self.kill_server()
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments, check=True, timeout=60):
        result = subprocess.run(
            [self.binary, *arguments], capture_output=True, text=True, timeout=timeout
        )
        if check and result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_process(self, log_path, *arguments):
        with open(log_path, "ab") as log:
            return subprocess.Popen(
                [self.binary, *arguments], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def start_server(self):
        self.server = self.start_process(
            f"{self.directory}/server.log",
            "serve",
            self.pool_file,
            "--threads",
            "2",
            "--listen",
            f"127.0.0.1:{self.server_port}",
        )
        if not wait_until(lambda: is_listening(self.server_port), 20):
            raise SetupError("the memory server does not listen after 20 s")

    def kill_server(self):
        if self.server:
            self.server.kill()
            self.server.wait()

    def add_host(self, *options, address="127.0.0.1"):
        host = Host(f"{self.directory}/host{len(self.hosts)}", find_free_port(), options, address)
        os.mkdir(host.path)
        self.hosts.append(host)
        return self.start_host(host)

    def start_host(self, host):
        transport = "uring" if "--uring" in sys.argv else "dev"
        host.process = self.start_process(
            f"{host.path}.log",
            "mount",
            self.pool,
            host.path,
            "--foreground",
            "--fuse-transport",
            transport,
            "--http-listen",
            host.address,
            *host.options,
        )
        wait_until(lambda: is_mounted(host.path) or host.process.poll() is not None, 20)
        if not is_mounted(host.path):
            raise SetupError(f"{host.path} is not mounted: {open(f'{host.path}.log').read()}")
        return host

    def kill_host(self, host):
        host.process.kill()
        host.process.wait()
        if is_mounted(host.path):
            subprocess.run(["umount", "--lazy", host.path], capture_output=True, timeout=20)

    def start_client(self, uses_run, **options):
        self.clients.append(Client([self.binary, "run", "--"] if uses_run else [], **options))
        return self.clients[-1]

    def make_go_environment(self, host, name, options=""):
        """Returns the environment of a build host `name`. Without `host`, Go uses only GOCACHE."""
        home = f"{self.directory}/home-{name}"
        os.makedirs(home, exist_ok=True)
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": home,
            "GOTOOLCHAIN": "local",
            "GOFLAGS": "-trimpath -p=4",
            "GOPROXY": "off",
            "CGO_ENABLED": "0",
            "CC": "gcc",
            "GOTMPDIR": home,
        }
        if host:
            environment["GOCACHEPROG"] = f"{self.binary} go-cache {host.url}/cache/go {options}"
        return environment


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
