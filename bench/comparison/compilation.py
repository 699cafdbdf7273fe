"""Compiles GoogleTest with its sources and all system headers in a sealed base image or tmpfs."""

import shutil
import statistics
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .results import Figures
from .systems import create_scratch_directory, run_command, start_cluster

JOB_COUNT = 8
PROJECT_DIRECTORIES = ["googletest", "googlemock"]
# The builds on a new mount are between two on tmpfs, so that drift cancels.
BUILD_ORDER = ["tmpfs", "cold", "warm", "tmpfs"]


def copy_sources(tree: Path) -> list[str]:
    """Copies the sources and headers into `tree`. Returns compiler options that use only those."""
    shutil.copytree("/usr/src/googletest", tree)
    options = ["-nostdinc"]
    for project in PROJECT_DIRECTORIES:
        options += [f"-I{project}", f"-I{project}/include"]
    search_list = run_command("sh", "-c", "g++ -E -v -x c++ /dev/null 2>&1 | grep '^ /[^ ]*$'")
    for header_directory in search_list.split():
        copy = "system" + header_directory
        shutil.copytree(header_directory, tree / copy, dirs_exist_ok=True,
                        ignore_dangling_symlinks=True)
        options.append(f"-isystem{copy}")
    return options


def compile_tree(tree: Path, output_directory: Path,
                 options: list[str]) -> tuple[float, dict[str, bytes]]:
    """Returns the seconds taken and the object files, and removes `output_directory` again."""
    output_directory.mkdir()
    sources = [path.relative_to(tree) for project in PROJECT_DIRECTORIES
               for path in sorted((tree / project).glob("src/*.cc")) if "-all" not in path.name]

    def compile_source(source: Path) -> None:
        run_command("g++", *options, "-c", source, "-o", output_directory / f"{source.stem}.o",
                    directory=tree)

    start_time = time.monotonic()
    with ThreadPoolExecutor(JOB_COUNT) as executor:
        list(executor.map(compile_source, sources))
    seconds = time.monotonic() - start_time
    objects = {path.name: path.read_bytes() for path in output_directory.iterdir()}
    shutil.rmtree(output_directory)
    return seconds, objects


def measure_compilation(transport: str) -> Figures:
    samples: dict[str, list[float]] = defaultdict(list)
    with create_scratch_directory() as scratch:
        base = scratch / "base"
        options = copy_sources(base / "tree")
        # This build also loads the compiler into the page cache.
        _, expected_objects = compile_tree(base / "tree", scratch / "objects", options)
        cluster_options = ["--size=1G", f"--base={base}", "--seal=tree",
                           f"--fuse-transport={transport}"]
        with start_cluster(scratch / "farm", 1, cluster_options) as mounts:
            for kind in BUILD_ORDER:
                root = base if kind == "tmpfs" else mounts.directories[0]
                seconds, objects = compile_tree(root / "tree", root / "objects", options)
                if objects != expected_objects:
                    raise RuntimeError(f"the object files of the {kind} build are wrong")
                samples[kind].append(seconds)
    return {f"{kind}_s": statistics.mean(values) for kind, values in samples.items()}
