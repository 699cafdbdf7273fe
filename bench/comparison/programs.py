"""Builds and installs the programs that the selected cases run."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from .systems import SOURCE_DIRECTORY, run_command

TOOLS_DIRECTORY = SOURCE_DIRECTORY / "build/bench-tools"
# The CMake target of the cases whose names contain the key.
HELPER_TARGETS = {
    "floor": "poolfs_fuse_floor",
    "link.": "poolfs_delay_link",
    "plain-tcp": "poolfs_delay_link",
    "library.": "poolfs_library_bench",
    "capacity.": "poolfs_library_bench",
}


def run_build_command(*arguments: str | Path) -> None:
    if subprocess.run(arguments, stdout=sys.stderr, check=False).returncode != 0:
        raise RuntimeError(f"{' '.join(map(str, arguments))} failed")


def build_targets(source_directory: Path, targets: set[str], *cmake_options: str) -> None:
    print(f"Building {source_directory}", file=sys.stderr)
    run_command("cmake", "-S", source_directory, "--preset=release", *cmake_options)
    run_build_command("cmake", "--build", source_directory / "build/release", "--parallel",
                      os.environ.get("JOBS", str(os.cpu_count())), "--target", *sorted(targets),
                      "--", "--quiet")


def check_out_baseline(commit: str) -> Path:
    if not (SOURCE_DIRECTORY / ".git").exists():
        raise RuntimeError(f"{SOURCE_DIRECTORY} has no Git history: pass --baseline {commit}=PATH, "
                           "or leave that commit's cases out with --only")
    directory = SOURCE_DIRECTORY / "build/baselines" / commit
    git = ["git", "-c", "safe.directory=*"]  # Under sudo, another user owns the repository.
    if not directory.exists():
        run_command(*git, "clone", "--shared", "--no-checkout", SOURCE_DIRECTORY, directory)
    run_command(*git, "checkout", "--detach", commit, directory=directory)
    return directory


def build_baseline(path: Path) -> Path:
    """Returns the binary. `path` is a source tree, or already a binary."""
    if not path.is_dir():
        return path
    run_build_command(path / "scripts/install-packages", "build")
    build_targets(path, {"poolfs_cli"}, "-DBUILD_TESTING=OFF")
    return path / "build/release/poolfs"


def install_link_tools() -> None:
    """Debian 12 has no valkey."""
    os.environ["PATH"] = f"{TOOLS_DIRECTORY / 'bin'}:{os.environ['PATH']}"
    if shutil.which("valkey-server"):
        return
    if not shutil.which("micromamba"):
        raise RuntimeError("install valkey-server, or micromamba to get it from conda-forge")
    run_build_command("micromamba", "create", "--quiet", "--yes", "--prefix", TOOLS_DIRECTORY,
                      "--channel", "conda-forge", "valkey-server", "ccache")


def prepare_programs(cases: list[str], baseline_paths: dict[str, Path]) -> dict[str, Path]:
    """Returns the binary of each commit that `cases` name."""
    commits = sorted({case.partition("@")[2] for case in cases if "@" in case})
    paths = {commit: baseline_paths.get(commit) or check_out_baseline(commit) for commit in commits}
    targets = {target for word, target in HELPER_TARGETS.items()
               if any(word in case for case in cases)}
    build_targets(SOURCE_DIRECTORY, {"poolfs_cli", *targets}, "-DBUILD_TESTING=ON")
    if any(case.startswith("link.") for case in cases):
        install_link_tools()
    return {commit: build_baseline(path) for commit, path in paths.items()}
