#!/usr/bin/env python3
"""A program without memory errors must pass Valgrind under `poolfs run` too.

The program calls access() on a file of the mount, with a path from strdup(). With --control it
runs without `poolfs run`. Needs gcc and valgrind.
"""
import shutil
import subprocess
import tempfile

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError

SOURCE = """
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  char* path = strdup(arguments[1]);
  const int result = access(path, R_OK);
  free(path);
  return result != 0;
}
"""


def test_valgrind(binary, is_control):
    if not shutil.which("valgrind"):
        raise SetupError("$PATH has no valgrind")
    with ClientCluster(binary) as cluster, tempfile.TemporaryDirectory() as build_directory:
        path, program = f"{cluster.start_host().path}/file", f"{build_directory}/program"
        write_with_parents(path, "content")
        subprocess.run(["gcc", "-x", "c", "-", "-o", program], input=SOURCE, text=True, check=True)
        command = ["valgrind", "--quiet", "--error-exitcode=9", program, path]
        subprocess.run(command, check=True)
        prefix = [] if is_control else [binary, "run", "--"]
        result = subprocess.run(prefix + command, capture_output=True, text=True)
    if result.returncode == 0 and not result.stderr.count("sigprocmask"):
        return []
    return [f"valgrind exits with {result.returncode}: {result.stderr.splitlines()[:1]}"]


run_test(test_valgrind)
