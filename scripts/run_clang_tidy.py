"""run_clang_tidy.py BUILD_DIRECTORY FILE...: runs clang-tidy on each FILE that has not passed yet.

A pass is recorded under a hash of everything that decides it: the program, its configuration, the
compile commands, and the content of the file and of all that it includes. The hash omits the path
of the checkout, so that one checkout serves the next. JOBS files are checked at a time.
"""

import functools
import hashlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
JOB_COUNT = int(os.environ.get("JOBS", 1))
START_TIME = time.time()
CLANG_TIDY = ["/usr/bin/clang-tidy-16", "--quiet", "--extra-arg=-Wno-unknown-warning-option",
              "--extra-arg=-Wno-ignored-optimization-argument"]


@functools.cache
def describe_file(path: Path) -> str:
    return f"{path} {hashlib.sha256(path.read_bytes()).hexdigest()}"


def is_unchanged(paths: set[Path]) -> bool:
    """Returns False if a file was edited after its hash was computed."""
    return all(path.stat().st_ctime < START_TIME for path in paths)


def scan_included_files(entries: list[dict[str, str]]) -> dict[Path, set[Path]]:
    """Omits a source that cannot be preprocessed, whose error clang-tidy then reports."""
    with tempfile.NamedTemporaryFile("w") as database:
        json.dump([{**entry, "command": entry["command"] + " -w"} for entry in entries], database)
        database.flush()
        rules = subprocess.run(
            ["clang-scan-deps-16", "-compilation-database", database.name, f"-j={JOB_COUNT}"],
            text=True, capture_output=True).stdout
    included_files = defaultdict(set)
    resolve_path = functools.cache(lambda name: Path(name).resolve())
    for rule in rules.replace("\\\n", "").splitlines():
        paths = [resolve_path(name) for name in rule.split()[1:]]
        included_files[paths[0]].update(paths)
    return included_files


def compute_key(source: Path, included_files: set[Path], commands: list[str]) -> str:
    configurations = filter(Path.exists, (parent / ".clang-tidy" for parent in source.parents))
    program = Path(CLANG_TIDY[0])
    parts = [*CLANG_TIDY, *commands,
             *map(describe_file, [program, *configurations, *included_files])]
    text = "\n".join(sorted(part.replace(str(ROOT), "") for part in parts))
    return hashlib.sha256(text.encode()).hexdigest()


def main() -> int:
    build_directory, *sources = (Path(argument).resolve() for argument in sys.argv[1:])
    cache_directory = Path(subprocess.check_output(
        [ROOT / "scripts/get-cache-directory", "clang-tidy"], text=True).strip())
    entries = defaultdict(list)
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        entries[Path(entry["file"])].append(entry)
    # A source that the build does not compile has no key, and is always checked.
    included_files = scan_included_files([entry for source in sources for entry in entries[source]])
    keys = {source: compute_key(source, paths, [entry["command"] for entry in entries[source]])
            for source, paths in included_files.items()}
    unchecked_sources = [source for source in sources
                         if source not in keys or not (cache_directory / keys[source]).exists()]

    def check_source(source: Path) -> bool:
        result = subprocess.run([*CLANG_TIDY, "-p", build_directory, source], text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if result.returncode != 0:
            print(result.stdout, end="", flush=True)
        elif source in keys and is_unchanged(included_files[source]):
            (cache_directory / keys[source]).touch()
        return result.returncode == 0

    with ThreadPoolExecutor(JOB_COUNT) as executor:
        failure_count = list(executor.map(check_source, unchecked_sources)).count(False)
    print(f"clang-tidy: checked {len(unchecked_sources)} of {len(sources)} files; "
          "the others have passed before")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
