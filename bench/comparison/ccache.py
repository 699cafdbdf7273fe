"""Times the hits of a real ccache in a remote storage, against a `file:` storage on tmpfs."""

import os
import statistics
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .caches import Cache
from .network import Network, enter_namespace
from .systems import run_command
from .transfers import fetch_absent_object, measure_seconds

# Of random bytes, so ccache cannot compress them.
OBJECT_SIZE = 30_000


class Project:
    """Source files with the objects that their first compilation gave."""

    def __init__(self, directory: Path, file_count: int) -> None:
        self._directory = directory
        self._objects: dict[str, bytes] = {}
        self.names = [f"source{index}" for index in range(file_count)]
        directory.mkdir()
        for name in self.names:
            literal = "\\x" + os.urandom(OBJECT_SIZE).hex(" ").replace(" ", "\\x")
            (directory / f"{name}.c").write_text(f'const char content[] = "{literal}";\n')

    def compile_file(self, name: str, url: str, expected_result: str) -> float:
        """Returns the seconds taken. `expected_result` is the name of a counter of ccache."""
        log_path, object_path = (self._directory / f"{name}.{suffix}" for suffix in ("log", "o"))
        environment = {
            "PATH": os.environ["PATH"],
            "CCACHE_DIR": str(self._directory / "local"),
            "CCACHE_REMOTE_ONLY": "1",
            "CCACHE_REMOTE_STORAGE": url + ("|update-mtime=true" if "file:" in url else ""),
            "CCACHE_STATSLOG": str(log_path),
        }
        seconds = measure_seconds(lambda: run_command(
            "ccache", "gcc", "-c", f"{name}.c", directory=self._directory, environment=environment))
        if expected_result not in log_path.read_text().split():
            raise RuntimeError(f"{url}: expected {expected_result}, got {log_path.read_text()}")
        content = object_path.read_bytes()
        if self._objects.setdefault(name, content) != content:
            raise RuntimeError(f"{url}: {object_path} has wrong content")
        log_path.unlink()
        object_path.unlink()
        return seconds

    def store_objects(self, url: str) -> None:
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda name: self.compile_file(name, url, "cache_miss"), self.names))


def measure_added_seconds(network: Network, cache: Cache, directory: Path,
                          file_count: int) -> dict[str, float]:
    """Returns the medians for the first and for a repeated hit on another host's entries."""
    project = Project(directory / "project", file_count)
    reference_directory = directory / "reference"
    reference_url = f"file:{reference_directory}"
    project.store_objects(reference_url)
    with enter_namespace(network.server_namespace):
        project.store_objects(cache.producer_url)
    if not cache.client_url.startswith("redis:"):
        # A host that has built anything has used each of ccache's 256 subdirectories.
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(fetch_absent_object, (f"{cache.client_url}/{path.name}/absent"
                                                    for path in reference_directory.glob("??"))))
    return {kind: statistics.median(project.compile_file(name, cache.client_url, "direct_cache_hit")
                                    - project.compile_file(name, reference_url, "direct_cache_hit")
                                    for name in project.names)
            for kind in ("first_hit", "repeated_hit")}
