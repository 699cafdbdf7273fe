"""Starts poolfs processes, and builds programs against the poolfs library, for one test script.

The library is taken from $POOLFS_PREFIX, or else from the build tree or the installation of the
binary.
"""

import errno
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

# Precedes each C++ program. A program exits with 0 (right), 1 (bug) or 2 (set-up failure).
PROGRAM_PRELUDE = r"""
#include <fcntl.h>
#include <poolfs/abort_scope.h>
#include <poolfs/file_system.h>
#include <signal.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>
#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <map>
#include <random>
#include <set>
#include <thread>
using namespace poolfs;
using namespace std::chrono_literals;
using Bytes = std::vector<std::byte>;
const Caller kRoot{};

[[noreturn]] inline void exit_program(int status) {
  fflush(stdout);
  _exit(status);
}

template <typename T>
T require_success(Result<T> result, const char* expression) {
  if (!result) {
    printf("%s fails: errno %d, %s\n", expression, result.error().code,
           describe_error(result.error()).c_str());
    exit_program(2);
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}
#define REQUIRE(...) require_success((__VA_ARGS__), #__VA_ARGS__)

inline std::unique_ptr<FileSystem> join_pool(const std::string& location,
                                             PoolOptions options = {}) {
  return REQUIRE(FileSystem::join(REQUIRE(open_pool(location, options))));
}
inline Bytes make_bytes(size_t size, int value) { return Bytes(size, std::byte(value)); }
inline double get_seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}
template <typename T>
std::string describe_result(const Result<T>& result) {
  return result ? "success"
                : std::string(strerrorname_np(result.error().code)) + " (" +
                      describe_error(result.error()) + ")";
}
"""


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


def fill_data_heap(path):
    """Writes `path`, and files beside it, until not even one block fits."""
    with open(path, "ab", buffering=0) as output:
        for size in (1 << 20, 1 << 16, 4096):
            try:
                for _ in range(1 << 16):
                    output.write(b"f" * size)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
    # An append also needs blocks for its extent nodes, so small files take the rest.
    try:
        for index in range(1 << 10):
            with open(f"{path}.{index}", "wb", buffering=0) as output:
                output.write(b"f")
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def find_library(binary):
    """Returns the paths of libpoolfs.a and of its include directory."""
    directory = os.path.dirname(os.path.realpath(binary))
    candidates = [
        (f"{prefix}/lib/libpoolfs.a", f"{prefix}/include")
        for prefix in (os.environ.get("POOLFS_PREFIX"), f"{directory}/..", f"{directory}/../prefix")
        if prefix
    ]
    candidates.insert(
        1 if "POOLFS_PREFIX" in os.environ else 0,
        (f"{directory}/src/libpoolfs.a", f"{directory}/../../include"),
    )
    for archive, include_directory in candidates:
        if os.path.exists(archive) and os.path.isdir(f"{include_directory}/poolfs"):
            return archive, include_directory
    raise SetupError(f"no libpoolfs.a belongs to {binary}; set POOLFS_PREFIX")


class Cluster:
    """One pool file, with its memory server, its mounts and its library programs."""

    def __init__(self, binary):
        self.binary = binary
        self.directory = tempfile.mkdtemp(prefix="engine-", dir="/dev/shm")
        self.build_directory = tempfile.mkdtemp(prefix="engine-")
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

    def start_process(self, name, arguments, descriptor_limit=None):
        prefix = ["prlimit", f"--nofile={descriptor_limit}"] if descriptor_limit else []
        with open(os.path.join(self.directory, name + ".log"), "a") as log:
            process = subprocess.Popen(
                [*prefix, self.binary, *arguments], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self.processes.append(process)
        return process

    def start_server(self, pool_path=None):
        """Returns the URL of the server."""
        port = find_free_port()
        self.server = self.start_process(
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

    def start_mount(self, name, location, *options, descriptor_limit=None):
        """Returns the mount point. The daemon is the last element of `processes`."""
        path = os.path.join(self.directory, name)
        os.makedirs(path, exist_ok=True)
        self.mount_points.append(path)
        self.start_process(
            name,
            ["mount", location, path, "--foreground", "--fuse-transport", "dev", *options],
            descriptor_limit,
        )
        if not wait_until(lambda: is_mounted(path), 20):
            raise SetupError(f"cannot mount {location}")
        return path

    def build_program(self, source):
        archive, include_directory = find_library(self.binary)
        program = os.path.join(self.build_directory, "program")
        with open(program + ".cc", "w") as output:
            output.write(PROGRAM_PRELUDE + source)
        result = subprocess.run(
            [
                "g++",
                "-std=c++20",
                "-O1",
                "-I",
                include_directory,
                program + ".cc",
                archive,
                "-o",
                program,
                "-Wl,--strip-debug",
                "-lspdlog",
                "-lfmt",
                "-llz4",
                "-lsodium",
                "-lxxhash",
                "-pthread",
            ],
            capture_output=True,
            text=True,
            timeout=90,
        )
        if result.returncode != 0:
            raise SetupError(f"cannot build the program: {result.stderr[-3000:]}")
        return program

    def run_program(self, program, *arguments, timeout_seconds=80):
        """Returns the last line of the output if the program exits with 1, and None if it exits
        with 0.
        """
        process = subprocess.Popen(
            [program, *map(str, arguments)],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.processes.append(process)
        output, _ = process.communicate(timeout=timeout_seconds)
        print(output, end="")
        if process.returncode not in (0, 1):
            raise SetupError(f"the program exited with {process.returncode}")
        return output.strip().splitlines()[-1] if process.returncode == 1 else None

    def remove_all(self):
        for process in self.processes:
            process.send_signal(signal.SIGCONT)
        for process in reversed(self.processes):
            process.terminate()
            try:
                process.wait(4)
            except subprocess.TimeoutExpired:
                process.kill()
        for path in self.mount_points:
            subprocess.run(
                ["umount", "--lazy", "--no-canonicalize", path], capture_output=True, timeout=10
            )
        for process in self.processes:
            process.wait(10)
        shutil.rmtree(self.directory, ignore_errors=True)
        shutil.rmtree(self.build_directory, ignore_errors=True)


def run_script(find_violation):
    """Calls find_violation(cluster, is_control), which returns a description or None, and exits."""
    arguments = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
    if len(arguments) != 1:
        print(f"usage: {sys.argv[0]} POOLFS_BINARY [--control]")
        sys.exit(2)

    def raise_timeout(*_):
        raise SetupError(f"the script ran for more than {SCRIPT_TIMEOUT_SECONDS} s")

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
        cluster.remove_all()
    print(verdict, flush=True)
    os._exit(exit_status)
