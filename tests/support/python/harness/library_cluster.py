"""A pool with its mounts, and programs that are built against the poolfs library.

The library is taken from $POOLFS_PREFIX, or else from the build tree or the installation of the
binary.
"""
import json
import os
import shutil
import subprocess
import tempfile

from harness.cluster import Cluster, Host
from harness.mounts import is_mounted
from harness.network import find_free_port
from harness.verdict import SetupError, get_binary, run_with_cluster
from harness.waiting import wait_until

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


class LibraryCluster(Cluster):
    def __init__(self, binary):
        super().__init__(binary)
        self.build_directory = tempfile.mkdtemp(prefix="program-")
        self.pool_path = self.get_path("pool")

    def make_pool(self, *options):
        self.run_command("mkfs", self.pool_path, "--temporary", *options)

    def get_status(self):
        return json.loads(self.run_command("status", self.pool_path, "--json").stdout)

    def start_server(self, pool_path=None):
        """Returns the URL of the server."""
        return self.start_memory_server(pool_path or self.pool_path, find_free_port())

    def start_host(self, name, location, *options, descriptor_limit=None, environment=None):
        host = Host(self.get_path(name))
        os.makedirs(host.path, exist_ok=True)
        prefix = ["prlimit", f"--nofile={descriptor_limit}"] if descriptor_limit else []
        environment = {**os.environ, **(environment or {})}
        host.process = self.start_daemon(
            name, location, host.path, *options, prefix=prefix, env=environment
        )
        if not wait_until(lambda: is_mounted(host.path), 20):
            raise SetupError(f"cannot mount {location}: {host.read_log()}")
        return host

    def start_mount(self, *arguments, **options):
        """Returns the mount point. The daemon is the last element of `processes`."""
        return self.start_host(*arguments, **options).path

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
        super().remove_all()
        shutil.rmtree(self.build_directory, ignore_errors=True)


def run_test(test, uses_one_cpu=False):
    """`test(cluster, is_control)` returns a description of the bug, or None.

    `uses_one_cpu` avoids the wake-up latency of idle virtual CPUs in each FUSE request.
    """
    if uses_one_cpu:
        cpus = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, {cpus[os.getpid() % len(cpus)]})
    run_with_cluster(lambda: LibraryCluster(get_binary()), test, 110)
