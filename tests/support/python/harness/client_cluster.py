"""A ListenerCluster with clients of `poolfs run` and of `poolfs go-cache`."""
import os
import select
import shutil
import subprocess

from harness.listener_cluster import ListenerCluster
from harness.verdict import SetupError


def find_go():
    """Returns a go command of version 1.24 or later, from $GO or $PATH."""
    go = os.environ.get("GO") or shutil.which("go")
    if not go:
        raise SetupError("neither $GO nor $PATH has a go command")
    version = subprocess.run([go, "env", "GOVERSION"], capture_output=True, text=True).stdout
    if int(version.split(".")[1]) < 24:
        raise SetupError(f"{go} has version {version.strip()}, and 1.24 is required")
    return go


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


class ClientCluster(ListenerCluster):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.clients = []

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

    def remove_all(self):
        for client in self.clients:
            client.process.kill()
        super().remove_all()
