#!/usr/bin/env python3
"""A program without memory errors must pass Valgrind under `poolfs run` too.

The constructor of one of its shared libraries, which precedes that of a preloaded library, calls
access() on a file of the mount. With --control it runs without `poolfs run`. Needs gcc and
valgrind.
"""
import shutil
import subprocess
import tempfile

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError

LIBRARY_SOURCE = """
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int failure_count;
__attribute__((constructor)) static void check_file(int argument_count, char** arguments) {
  char* path = strdup(arguments[1]);
  for (int index = 0; index < 20; ++index) failure_count += access(path, R_OK) != 0;
  free(path);
}
"""
PROGRAM_SOURCE = "extern int failure_count; int main() { return failure_count; }"


def compile_source(source, *options):
    command = ["gcc", "-x", "c", "-", "-x", "none", *options]
    subprocess.run(command, input=source, text=True, check=True)


def test_valgrind(binary, is_control):
    if not shutil.which("valgrind"):
        raise SetupError("$PATH has no valgrind")
    with ClientCluster(binary) as cluster, tempfile.TemporaryDirectory() as build_directory:
        write_with_parents(path := f"{cluster.start_host().path}/file", "content")
        library, program = f"{build_directory}/library.so", f"{build_directory}/program"
        compile_source(LIBRARY_SOURCE, "-shared", "-fPIC", "-o", library)
        compile_source(PROGRAM_SOURCE, library, "-o", program)
        command = ["valgrind", "--quiet", "--error-exitcode=9", program, path]
        subprocess.run(command, check=True)
        prefix = [] if is_control else [binary, "run", "--"]
        result = subprocess.run(prefix + command, capture_output=True, text=True)
    if result.returncode == 0:
        return []
    return [f"valgrind exits with {result.returncode}: {result.stderr.splitlines()[:1]}"]


run_test(test_valgrind)
