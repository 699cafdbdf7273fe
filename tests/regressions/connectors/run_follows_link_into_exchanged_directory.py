#!/usr/bin/env python3
"""A relative symbolic link must be resolved in the directory that holds it.

Two releases are swapped with RENAME_EXCHANGE. In each, `library` links to a file with the content
"linked", and the other release's target name has other content. The target of `header` exists only
in its own release. The control runs the reader without `poolfs run`.
"""
import ctypes
import json
import os
import subprocess

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError

AT_FDCWD, RENAME_EXCHANGE = -100, 2
READER = """
import collections, errno, json, os, sys, time
counts = collections.Counter()
deadline = time.monotonic() + 10
while time.monotonic() < deadline:
    for path in sys.argv[1:]:
        try:
            descriptor = os.open(path, os.O_RDONLY)
            counts[os.read(descriptor, 100).decode()] += 1
            os.close(descriptor)
        except OSError as error:
            counts[errno.errorcode[error.errno]] += 1
print(json.dumps(counts))
"""


def read_beside_exchanges(binary, is_control):
    with ClientCluster(binary) as cluster:
        host = cluster.start_host()
        current, staged = f"{host.path}/current", f"{host.path}/staged"
        for directory, version, other_version in ((current, 1, 2), (staged, 2, 1)):
            write_with_parents(f"{directory}/library.{version}", "linked")
            write_with_parents(f"{directory}/library.{other_version}", "another file")
            write_with_parents(f"{directory}/header.{version}", "linked")
            os.symlink(f"library.{version}", f"{directory}/library")
            os.symlink(f"header.{version}", f"{directory}/header")
        prefix = [] if is_control else [binary, "run", "--"]
        reader = subprocess.Popen(
            [*prefix, "/usr/bin/python3", "-c", READER, f"{current}/library", f"{current}/header"],
            stdout=subprocess.PIPE,
        )
        try:
            libc = ctypes.CDLL(None, use_errno=True)
            arguments = AT_FDCWD, current.encode(), AT_FDCWD, staged.encode(), RENAME_EXCHANGE
            while reader.poll() is None:
                if libc.renameat2(*arguments) != 0:
                    raise SetupError(f"renameat2: {os.strerror(ctypes.get_errno())}")
        finally:
            reader.kill()
        counts = json.load(reader.stdout)
        print(counts)
        return [
            f"{count} reads give '{result}'"
            for result, count in counts.items()
            if result != "linked"
        ]


run_test(read_beside_exchanges)
