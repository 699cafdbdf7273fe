"""Starts a pool, a memory server and mounts as separate processes, and runs calls as other users.
"""
import ctypes
import encodings.idna  # noqa: F401. Other users may be unable to read the standard library later.
import errno
import fcntl
import http.client
import os
import pickle
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback

libc = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNS = 0x20000
CLONE_NEWUSER = 0x10000000


class SetupError(Exception):
    pass


def check_call_result(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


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


def enter_private_mount_namespace():
    check_call_result(libc.unshare(CLONE_NEWNS))
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def write_file(path, content=b"content", mode=None, owner=None):
    with open(path, "wb") as output:
        output.write(content)
    if owner:
        os.chown(path, *owner)
    if mode is not None:
        os.chmod(path, mode)


def read_file(path):
    with open(path, "rb") as source:
        return source.read()


def make_directory(path, mode=0o755, owner=None):
    os.mkdir(path)
    if owner:
        os.chown(path, *owner)
    os.chmod(path, mode)
    return path


def get_outcome(function):
    """Returns the result of `function`, or the name of its errno."""
    try:
        return function()
    except OSError as error:
        return errno.errorcode.get(error.errno, repr(error))


def is_lock_refused(descriptor):
    if get_outcome(lambda: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)):
        return True
    fcntl.flock(descriptor, fcntl.LOCK_UN)


def check_lock_in_outage(cluster, descriptor):
    """Stops the server of a pool with a lease of 2 s, and returns a list of violations."""
    cluster.server.send_signal(signal.SIGSTOP)
    try:
        is_refused = wait_until(lambda: is_lock_refused(descriptor), 10)
    finally:
        cluster.server.send_signal(signal.SIGCONT)
    return [] if is_refused else ["the host has granted the flock for five leases"]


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


def send_request(port, method, path, body=None, headers=None, timeout=30):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()


class Host:
    def __init__(self, path, port, process):
        self.path, self.port, self.process = path, port, process

    def send_request(self, *arguments, **options):
        return send_request(self.port, *arguments, **options)

    def read_log(self):
        return read_file(f"{self.path}.log").decode(errors="replace")


class Cluster:
    def __init__(self, binary, size="256M", mkfs_options=(), is_remote=False):
        self.binary = binary
        self.directory = tempfile.mkdtemp(prefix="access-", dir="/dev/shm")
        os.chmod(self.directory, 0o755)
        self.pool_file = self.pool = f"{self.directory}/pool"
        self.mkfs_options = ["--size", size, "--temporary", *mkfs_options]
        self.is_remote = is_remote or "--remote" in sys.argv
        self.hosts, self.processes, self.server = [], [], None
        self.daemon_uid = None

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
        for process in self.processes:
            process.kill()
            process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments, check=True, timeout=60, **options):
        result = subprocess.run(
            [self.binary, *arguments],
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout,
            **options,
        )
        if check and result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_process(self, name, *arguments, prefix=(), **options):
        with open(f"{self.directory}/{name}.log", "ab") as log:
            process = subprocess.Popen(
                [*prefix, self.binary, *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                **options,
            )
        self.processes.append(process)
        return process

    def start_server(self, *options):
        self.server = self.start_process(
            "server",
            "serve",
            self.pool_file,
            "--threads",
            "2",
            "--listen",
            f"127.0.0.1:{self.server_port}",
            *options,
        )
        if not wait_until(lambda: is_listening(self.server_port), 20):
            raise SetupError("the memory server does not listen after 20 s")

    def start_host(self, *options, has_listener=True, capability=None):
        name = f"host{len(self.hosts)}"
        path, port = f"{self.directory}/{name}", find_free_port()
        os.mkdir(path)
        credentials = {}
        if self.daemon_uid is not None:
            os.chown(path, self.daemon_uid, self.daemon_uid)
            credentials = {"user": self.daemon_uid, "group": self.daemon_uid, "extra_groups": []}
        if capability:
            ids = [f"--reuid={self.daemon_uid}", f"--regid={self.daemon_uid}", "--clear-groups"]
            sets = [f"--inh-caps=+{capability}", f"--ambient-caps=+{capability}"]
            credentials = {"prefix": ["setpriv", *ids, *sets]}
        if has_listener:
            options = ("--http-listen", f"127.0.0.1:{port}", *options)
        process = self.start_process(
            name,
            "mount",
            self.pool,
            path,
            "--foreground",
            "--fuse-transport",
            "uring" if "--uring" in sys.argv else "dev",
            *options,
            **credentials,
        )
        host = Host(path, port, process)
        self.hosts.append(host)
        if (
            not wait_until(lambda: "mounted" in host.read_log() or process.poll() is not None, 20)
            or process.poll() is not None
        ):
            raise SetupError(f"{name} is not mounted: {host.read_log()}")
        return host

    def stop_host(self, host):
        host.process.terminate()
        wait_until(lambda: host.process.poll() is not None, 5)
        host.process.kill()
        host.process.wait()
        for _ in range(3):
            if is_mounted(host.path):
                subprocess.run(
                    ["umount", "--lazy", "-i", host.path], capture_output=True, timeout=20
                )

    def write_token(self, name, token):
        path = f"{self.directory}/{name}"
        write_file(path, token.encode(), 0o600)
        return path

    def use_daemon_user(self, uid):
        """Lets `uid` run the mounts. /dev/fuse and /etc/fuse.conf change only in a new mount
        namespace.
        """
        enter_private_mount_namespace()
        self.daemon_uid = uid
        os.chown(self.pool_file, uid, uid)
        overrides = make_directory(f"{self.directory}/overrides")
        check_call_result(libc.mount(b"tmpfs", overrides.encode(), b"tmpfs", 0, b"mode=700"))
        os.mknod(f"{overrides}/fuse", 0o20600, os.stat("/dev/fuse").st_rdev)
        os.chown(f"{overrides}/fuse", uid, uid)
        write_file(f"{overrides}/fuse.conf", b"user_allow_other\n", 0o644)
        for name, target in (("fuse", "/dev/fuse"), ("fuse.conf", "/etc/fuse.conf")):
            subprocess.run(["mount", "--bind", f"{overrides}/{name}", target], check=True)
        subprocess.run(["umount", overrides], check=True)
        self.binary = shutil.copy(self.binary, f"{self.directory}/poolfs")
        os.chmod(self.binary, 0o755)


def run_test(test, timeout=110):
    """Calls test(binary, is_control), which returns a list of violations."""

    def raise_timeout(*_):
        raise SetupError(f"the test has taken more than {timeout} s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(timeout)
    sys.stdout.reconfigure(line_buffering=True)
    try:
        binary = next(argument for argument in sys.argv[1:] if not argument.startswith("--"))
        violations = test(os.path.abspath(binary), "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED")
        sys.exit(2)
    print(f"BUG: {'; '.join(violations)}" if violations else "OK")
    sys.exit(1 if violations else 0)
