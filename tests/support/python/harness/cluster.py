"""The base of every cluster: a directory in /dev/shm, and the processes and mounts in it."""
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback

from harness.files import read_file
from harness.mounts import detach_mount, read_mount_table
from harness.network import is_listening, send_request
from harness.verdict import SetupError
from harness.waiting import wait_or_fail, wait_until


def get_transport():
    return "uring" if "--uring" in sys.argv else "dev"


class Host:
    """A mount or a gateway. Its log is `path` with the suffix ".log"."""

    def __init__(self, path, port=None, process=None, address="127.0.0.1"):
        self.path, self.port, self.process = path, port, process
        self.name = os.path.basename(path)
        self.address = f"{address}:{port}"
        self.url = f"http://{self.address}"

    def send_request(self, *arguments, **options):
        return send_request(self.port, *arguments, **options)

    def read_log(self):
        return read_file(f"{self.path}.log").decode(errors="replace")


class Cluster:
    """The end of a `with` block removes the cluster."""

    command_timeout = 60
    child_timeout = 100

    def __init__(self, binary):
        self.binary = binary
        self.directory = tempfile.mkdtemp(prefix="cluster-", dir="/dev/shm")
        os.chmod(self.directory, 0o755)
        self.processes, self.child_pids, self.server = [], set(), None

    def __enter__(self):
        try:
            self.set_up()
        except BaseException:
            self.remove_all()
            raise
        return self

    def __exit__(self, *_):
        self.remove_all()

    def set_up(self):
        """A subclass starts here what all its scripts need."""

    def get_path(self, name):
        return os.path.join(self.directory, name)

    def run_command(self, *arguments, check=True, binary=None, **options):
        """Runs poolfs. `options` are those of subprocess.run()."""
        defaults = {"stdout": subprocess.PIPE, "timeout": self.command_timeout}
        result = subprocess.run(
            [binary or self.binary, *map(str, arguments)],
            stderr=subprocess.PIPE,
            text=True,
            errors="replace",
            **{**defaults, **options},
        )
        if check and result.returncode != 0:
            print(result.stdout or "", end="")
            raise SetupError(f"{arguments}: exit status {result.returncode}: {result.stderr}")
        return result

    def start_program(self, command, **options):
        """`options` are those of subprocess.Popen()."""
        process = subprocess.Popen(command, **{"stdin": subprocess.DEVNULL, **options})
        self.processes.append(process)
        return process

    def start_logged_program(self, name, command, **options):
        """Appends the output of `command` to the log `name`."""
        with open(self.get_path(f"{name}.log"), "ab") as log:
            process = self.start_program(command, **{"stdout": log, "stderr": log, **options})
        process.log_path = log.name
        return process

    def start_process(self, name, *arguments, prefix=(), **options):
        """Starts poolfs, with the log `name`. `prefix` is a command that executes it."""
        command = [*prefix, self.binary, *map(str, arguments)]
        return self.start_logged_program(name, command, **options)

    def read_log(self, name, line_count=8):
        with open(self.get_path(f"{name}.log"), errors="replace") as log:
            return "".join(log.readlines()[-line_count:])

    def start_memory_server(self, pool_path, port, *options):
        """Returns the URL of the server once it listens."""
        address = f"127.0.0.1:{port}"
        self.server = self.start_process(
            "server", "serve", pool_path, "--listen", address, "--threads", "2", *options
        )
        wait_or_fail(lambda: is_listening(port), 20, f"a server at {address}", interval=0.02)
        return f"tcp://{address}"

    def start_daemon(self, name, pool, path, *options, transport=None, **process_options):
        """Starts `poolfs mount`, and does not wait for the mount."""
        options = ("--foreground", "--fuse-transport", transport or get_transport(), *options)
        return self.start_process(name, "mount", pool, path, *options, **process_options)

    def start_child(self, function, *arguments):
        """Runs `function` in a process whose exit status is its result. SIGALRM ends it after
        `child_timeout` seconds.
        """
        sys.stdout.flush()
        pid = os.fork()
        if pid != 0:
            self.child_pids.add(pid)
            return pid
        status = 99
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(self.child_timeout)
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

    def list_terminated_processes(self):
        """Returns the processes to which remove_all() sends SIGTERM, in order, before SIGKILL."""
        return self.processes[::-1]

    def remove_all(self):
        os.chdir("/")
        for process in self.processes:
            process.send_signal(signal.SIGCONT)
        for pid in self.child_pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        for process in self.list_terminated_processes():
            process.terminate()
            wait_until(lambda: process.poll() is not None, 5)
            process.kill()
        for process in self.processes:
            process.kill()
        for path, _ in reversed(read_mount_table()):
            if path.startswith(self.directory):
                detach_mount(path)
        wait_until(lambda: all(process.poll() is not None for process in self.processes))
        shutil.rmtree(self.directory, ignore_errors=True)
