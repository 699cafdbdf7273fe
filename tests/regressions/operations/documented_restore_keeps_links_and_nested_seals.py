#!/usr/bin/env python3
"""Runs the commands with which docs/operations/upgrades.md converts a striped pool, and those with
which docs/operations/export.md copies a pool whose base directory is lost. The new pool must have
every path, with its attributes and content. The source has a nested seal whose parent is not
root's, and a hard link outside the seal to a sealed file.
"""
import os
import pathlib
import re
import subprocess
import tarfile

from harness.operator_cluster import run_test
from harness.verdict import SetupError

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parents[3]
STRIPED_FILES = "--striped old/*/pool old/*/pool.[0-9]"


def run_shell(fixture, command):
    script = f'poolfs() {{ "$0" "$@"; }}; {command}'
    return subprocess.run(
        ["bash", "-e", "-o", "pipefail", "-c", script, fixture.binary],
        cwd=fixture.directory, capture_output=True, text=True,
    )


def describe_pool(fixture, arguments):
    result = run_shell(fixture, f"poolfs export --include-sealed {arguments} >listing.tar")
    if result.returncode != 0:
        raise SetupError(result.stderr)
    descriptions = {}
    with tarfile.open(fixture.get_path("listing.tar")) as archive:
        for entry in archive:
            content = None if entry.isdir() else archive.extractfile(entry).read()
            descriptions[entry.name] = (entry.mode, entry.uid, entry.gid, entry.mtime, content)
    return descriptions


def run_procedure(fixture, page, heading, target_name):
    """Returns the error of the first documented command that fails, or None."""
    section = (SOURCE_DIRECTORY / "docs" / page).read_text().split(f"# {heading}\n")[1]
    blocks = re.findall(r"```sh\n(.*?)```", section.split("\n#")[0], re.DOTALL)
    script = re.sub(r"poolfs import .*", "poolfs import NEW_POOL", "".join(blocks))
    script = script.replace("OLD_POOL", STRIPED_FILES).replace("NEW_POOL", target_name)
    extraction, copy = script.strip().rsplit("\n", 1)
    result = run_shell(
        fixture,
        f"rm -rf base\n{extraction}\n"
        f"poolfs mkfs {target_name} --size 32M --base base --seal opt/gcc\n{copy}",
    )
    return result.stderr if result.returncode != 0 else None


def check_behaviour(fixture):
    os.mkdir(fixture.get_path("old"))
    with tarfile.open(SOURCE_DIRECTORY / "tests/format/version2.nested-seal.tar.gz") as archive:
        archive.extractall(fixture.get_path("old"))
    expected = describe_pool(fixture, STRIPED_FILES)
    if "./src/cc" not in expected:
        raise SetupError(f"the fixture has only {sorted(expected)}")
    for page, heading, name in (
        ("operations/upgrades.md", "Converting a striped pool", "converted"),
        ("operations/export.md", "The base image", "copied"),
    ):
        if error := run_procedure(fixture, page, heading, name):
            return f"a command of {page} failed: {error}"
        actual = describe_pool(fixture, name)
        if paths := sorted(path for path in expected if actual.get(path) != expected[path]):
            return f"the procedure of {page} loses or changes {paths}"


run_test(check_behaviour)
