"""The cases and targets of `bench/compare network`: a memory server against its peers."""

import contextlib
import math
import os
import statistics
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from .caches import Cache, start_cache
from .ccache import OBJECT_SIZE, measure_added_seconds
from .main_job import STARTUP_SECONDS, Experiment, measure_main_job
from .network import Network, enter_namespace, measure_round_trip, start_network
from .results import Figures
from .systems import Builds, create_scratch_directory
from .targets import Target, make_absolute_target, make_ratio_target
from .transfers import (READ_SIZE, fetch_absent_object, measure_fetch, measure_median,
                        measure_plain_transfers, publish_object)

TRANSPORTS = ["uring", "dev"]
CACHE_SYSTEMS = [*(f"{kind}-{transport}" for transport in TRANSPORTS
                   for kind in ("poolfs", "baseline")), "poolfs-http", "nginx", "valkey"]
LINK_MICROSECONDS = {"loopback": 0, "400us": 400}
# So long that all other work of an operation takes a fraction of it.
COUNTING_LINK_MICROSECONDS = 10_000
LARGE_OBJECT_SIZE = 35_000_000
SAMPLE_COUNT = 3
TIMED_HIT_COUNT = 41
MAIN_JOB = Experiment([*(system.format(transport) for transport in TRANSPORTS for system in
                         ("poolfs-{}-tcp-tree", "poolfs-{}-tcp", "baseline-{}-tcp")), "moosefs"],
                      8, ["--duration=3s"])


@contextlib.contextmanager
def enter_client(builds: Builds, round_trip_microseconds: int,
                 system: str) -> Iterator[tuple[Network, Cache, Path]]:
    with (create_scratch_directory() as directory,
          start_network(builds, round_trip_microseconds) as network,
          enter_namespace(network.client_namespace),
          start_cache(builds, network, directory, system) as cache):
        yield network, cache, directory


def measure_operations(network: Network, cache: Cache, object_size: int, read_size: int,
                       count: int) -> Figures:
    """Returns the median seconds of each operation. Another host published the fetched objects."""
    contents = {f"object{index}": os.urandom(object_size) for index in range(count)}
    with enter_namespace(network.server_namespace):
        for name, content in contents.items():
            publish_object(f"{cache.producer_url}/{name}", content)
    url = cache.client_url
    seconds = {"miss": measure_median(fetch_absent_object,
                                      (f"{url}/absent-{name}" for name in contents))}
    for operation in ("first_fetch", "repeated_fetch"):
        seconds[operation] = statistics.median(measure_fetch(f"{url}/{name}", content, read_size)
                                               for name, content in contents.items())
    seconds["publish"] = measure_median(
        lambda name: publish_object(f"{url}/new-{name}", contents[name]), contents)
    with enter_namespace(network.server_namespace):
        for name, content in contents.items():
            measure_fetch(f"{cache.producer_url}/new-{name}", content, read_size=object_size)
    return seconds


def count_round_trips(builds: Builds, system: str) -> Figures:
    """Counts those for which the caller waits, from its time on a slow link."""
    with enter_client(builds, COUNTING_LINK_MICROSECONDS, system) as (network, cache, directory):
        seconds = measure_added_seconds(network, cache, directory, SAMPLE_COUNT)
        if system != "valkey":
            seconds |= measure_operations(network, cache, OBJECT_SIZE, OBJECT_SIZE, SAMPLE_COUNT)
    # The time of a hit is a difference, which noise can take below the time of its round trips.
    return {operation: math.floor(value * 1e6 / COUNTING_LINK_MICROSECONDS + 0.15)
            for operation, value in seconds.items()}


def convert_to_rates(seconds: Figures) -> Figures:
    return {f"{operation}_mb_per_second": LARGE_OBJECT_SIZE / value / 1e6
            for operation, value in seconds.items() if operation != "miss"}


def measure_cache(builds: Builds, round_trip_microseconds: int, system: str) -> Figures:
    with enter_client(builds, round_trip_microseconds, system) as (network, cache, directory):
        if cache.client_url.startswith("file:"):
            time.sleep(STARTUP_SECONDS / 2)  # The stores take the other half.
        seconds = measure_added_seconds(network, cache, directory, TIMED_HIT_COUNT)
        figures = {f"{operation}_ms": value * 1e3 for operation, value in seconds.items()}
        if system != "valkey":
            # The baseline takes seconds for one object.
            count = 1 if system.startswith("baseline") else SAMPLE_COUNT
            figures |= convert_to_rates(
                measure_operations(network, cache, LARGE_OBJECT_SIZE, READ_SIZE, count))
        return figures


def measure_plain_tcp(builds: Builds, round_trip_microseconds: int) -> Figures:
    with (start_network(builds, round_trip_microseconds) as network,
          enter_namespace(network.client_namespace)):
        download, upload = measure_plain_transfers(network, os.urandom(LARGE_OBJECT_SIZE), 5)
        return {"round_trip_ms": measure_round_trip(network) * 1e3,
                **convert_to_rates({"first_fetch": download, "publish": upload})}


def list_cases(builds: Builds) -> Iterator[tuple[str, Callable[[], Figures]]]:
    for system in CACHE_SYSTEMS:
        yield f"round-trips.{system}", partial(count_round_trips, builds, system)
    for link, microseconds in LINK_MICROSECONDS.items():
        yield f"{link}.tcp", partial(measure_plain_tcp, builds, microseconds)
        for system in CACHE_SYSTEMS:
            yield f"{link}.{system}", partial(measure_cache, builds, microseconds, system)
    for system in MAIN_JOB.systems:
        yield f"closed.{system}", partial(measure_main_job, builds, MAIN_JOB, system)


def list_targets() -> Iterator[Target]:
    for system in (f"poolfs-{transport}" for transport in TRANSPORTS):
        for column, limit in (("miss", 1), ("repeated_fetch", 2), ("first_fetch", 3),
                              ("publish", 4), ("first_hit", 10), ("repeated_hit", 10)):
            yield make_absolute_target(f"round-trips.{system}", column, "<=", limit)
        for case, factor in ((f"closed.{system}-tcp-tree", 5), (f"closed.{system}-tcp", 2.5)):
            yield make_ratio_target(case, "closed.moosefs", "per_second", ">=", factor)
        for link in LINK_MICROSECONDS:
            for column in ("first_fetch_mb_per_second", "publish_mb_per_second"):
                yield make_ratio_target(f"{link}.{system}", f"{link}.tcp", column, ">=", 0.8)
        yield make_ratio_target(f"400us.{system}", "400us.nginx", "first_fetch_mb_per_second",
                                ">=", 1)
    for hit in ("first_hit", "repeated_hit"):
        yield make_absolute_target("round-trips.poolfs-http", hit, "<=", 3)
        for peer in ("nginx", "valkey"):
            yield make_ratio_target("400us.poolfs-http", f"400us.{peer}", f"{hit}_ms", "<=", 1)
