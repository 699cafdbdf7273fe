"""Builds with a toolchain in an image, and the servers' shares of an image's readers.

Run as root in bench/: python3 -m comparison.images
"""

import contextlib
import os
import re
import statistics
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .network import enter_namespace, start_network
from .systems import (POOLFS, create_scratch_directory, is_listening, run_command, start_daemon,
                      wait_until)

TOOLCHAIN_PATHS = ["/usr/include", "/usr/lib/gcc/x86_64-linux-gnu", "/usr/bin/g++-12",
                   "/usr/bin/as"]
HEADER_LISTS = ["vector map string", "iostream regex", "algorithm functional memory",
                "thread future chrono", "filesystem fstream", "unordered_map set sstream"]
ROUND_TRIP_MICROSECONDS = 1000
ROUND_COUNT = 5
FIRST_PORT, FIRST_METRICS_PORT = 17600, 17700
READER_COUNT, PARTITION_COUNT, FILE_SIZE = 256, 4, 32 << 20


@contextlib.contextmanager
def mount_pool(mount_point: Path, *arguments: str | Path) -> Iterator[Path]:
    mount_point.mkdir(exist_ok=True)
    run_command(POOLFS, "mount", arguments[0], mount_point, *arguments[1:])
    try:
        yield mount_point
    finally:
        run_command("umount", mount_point)


def add_image(directory: Path, pool: str | Path, source: Path) -> None:
    with mount_pool(directory / "operator", pool) as root:
        (root / "images").mkdir()
        run_command(POOLFS, "pin", root / "images")
    run_command(POOLFS, "image", "add", pool, "images/image", source)


def measure_build(toolchain: Path, source_directory: Path) -> float:
    """Returns the seconds for compiling one file for each of HEADER_LISTS in turn."""
    start_time = time.perf_counter()
    for index in range(len(HEADER_LISTS)):
        run_command(toolchain / "usr/bin/g++-12", f"--sysroot={toolchain}",
                    f"-B{toolchain}/usr/bin", "-std=c++20", "-O1", "-c", f"{index}.cc",
                    directory=source_directory)
    return time.perf_counter() - start_time


def measure_builds(directory: Path) -> dict[str, list[float]]:
    toolchain, pool, token = directory / "toolchain", directory / "pool", directory / "token"
    for path in map(Path, TOOLCHAIN_PATHS):
        copy = toolchain / path.relative_to("/")
        copy.parent.mkdir(parents=True, exist_ok=True)
        run_command("cp", "-a", path.resolve(), copy)
    for index, headers in enumerate(HEADER_LISTS):
        (directory / f"{index}.cc").write_text(
            "".join(f"#include <{name}>\n" for name in [*headers.split(), "map", "string"]) +
            "int count_keys(std::string key) { return std::map{std::pair{key, 1}}.size(); }\n")
    token.touch(0o600)
    token.write_text(os.urandom(24).hex())
    run_command(POOLFS, "mkfs", pool, "--size", "4G")
    add_image(directory, pool, toolchain)
    seconds: dict[str, list[float]] = {}
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(start_network(ROUND_TRIP_MICROSECONDS))
        address = f"{network.server_address}:{FIRST_PORT}"
        with enter_namespace(network.server_namespace):
            stack.enter_context(start_daemon(POOLFS, "serve", pool, "--listen", address,
                                             "--token-file", token))
        stack.enter_context(enter_namespace(network.client_namespace))
        wait_until(lambda: is_listening(network.server_address, FIRST_PORT), "the server")
        (directory / "bind").mkdir()
        variants: dict[str, list[str]] = {"image": [], "several users": ["--allow-other"]}
        for _ in range(ROUND_COUNT):
            seconds.setdefault("local", []).append(measure_build(toolchain, directory))
            for name, options in variants.items():
                with (mount_pool(directory / "host", f"tcp://{address}", "--token-file", token,
                                 *options) as root, contextlib.ExitStack() as bind_stack):
                    image = root / "images/image"
                    if options:
                        run_command("mount", "--bind", image, image := directory / "bind")
                        bind_stack.callback(run_command, "umount", image)
                    for state in "fresh", "warm":
                        seconds.setdefault(f"{name}, {state}", []).append(
                            measure_build(image, directory))
    return seconds


def read_sent_bytes(port: int) -> float:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as response:
        values = re.findall(rb"^poolfs_server_sent_bytes_total\S* (\S+)", response.read(), re.M)
    return sum(map(float, values))


def measure_server_shares(directory: Path) -> list[int]:
    """Returns the MiB that each server of a partitioned pool sends to the image's readers."""
    content = os.urandom(FILE_SIZE)
    (directory / "source").mkdir()
    (directory / "source/file").write_bytes(content)
    run_command(POOLFS, "mkfs", directory / "pool", "--size", "4G", "--partitions",
                str(PARTITION_COUNT), "--max-hosts", str(READER_COUNT + 8))
    addresses = [f"127.0.0.1:{FIRST_PORT + index}" for index in range(PARTITION_COUNT)]
    with contextlib.ExitStack() as stack:
        for index, address in enumerate(addresses):
            stack.enter_context(start_daemon(
                POOLFS, "serve", directory / f"pool{index or ''}", "--listen", address,
                "--metrics-listen", f"127.0.0.1:{FIRST_METRICS_PORT + index}"))
            wait_until(lambda: is_listening("127.0.0.1", FIRST_PORT + index), address)
        url = "tcp://" + ",".join(addresses)
        add_image(directory, url, directory / "source")
        roots = [stack.enter_context(mount_pool(directory / f"host{index}", url))
                 for index in range(READER_COUNT)]
        with ThreadPoolExecutor(READER_COUNT) as executor:
            if not all(executor.map(
                    lambda root: (root / "images/image/file").read_bytes() == content, roots)):
                raise RuntimeError("a host has read other bytes than the image has")
        shares = [round(read_sent_bytes(FIRST_METRICS_PORT + index) / 2**20)
                  for index in range(PARTITION_COUNT)]
    return shares


def main() -> None:
    with create_scratch_directory() as directory:
        seconds = measure_builds(directory)
    for name, values in seconds.items():
        ratio = statistics.median(values) / statistics.median(seconds["local"])
        print(f"{name}: {' '.join(f'{value:.2f}' for value in values)} s, {ratio:.2f} times local")
    with create_scratch_directory() as directory:
        print("MiB sent by each server:", measure_server_shares(directory))


if __name__ == "__main__":
    main()
