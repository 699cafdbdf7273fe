"""The cases on a link with a delay: ccache hits and large objects, against nginx and valkey."""

import os
import statistics
import time

from .caches import Cache, start_cache
from .ccache import measure_added_seconds
from .main_job import STARTUP_SECONDS
from .network import Network, enter_namespace, measure_round_trip, start_network
from .results import Figures
from .systems import create_scratch_directory
from .transfers import (READ_SIZE, measure_fetch, measure_median, measure_plain_transfers,
                        publish_object)

CACHE_SYSTEMS = ["poolfs-dev", "poolfs-uring", "poolfs-http", "nginx", "valkey"]
ROUND_TRIP_MICROSECONDS = 400
LARGE_OBJECT_SIZE = 35_000_000
LARGE_OBJECT_COUNT = 3
TIMED_HIT_COUNT = 41


def convert_to_rates(read_seconds: float, write_seconds: float) -> Figures:
    return {"read_mb_per_second": LARGE_OBJECT_SIZE / read_seconds / 1e6,
            "write_mb_per_second": LARGE_OBJECT_SIZE / write_seconds / 1e6}


def measure_large_objects(network: Network, cache: Cache) -> Figures:
    """Each object is read once, by another host than its writer."""
    contents = {f"object{index}": os.urandom(LARGE_OBJECT_SIZE)
                for index in range(LARGE_OBJECT_COUNT)}
    with enter_namespace(network.server_namespace):
        for name, content in contents.items():
            publish_object(f"{cache.producer_url}/{name}", content)
    url = cache.client_url
    read_seconds = statistics.median(measure_fetch(f"{url}/{name}", content, READ_SIZE)
                                     for name, content in contents.items())
    write_seconds = measure_median(
        lambda name: publish_object(f"{url}/new-{name}", contents[name]), contents)
    with enter_namespace(network.server_namespace):
        for name, content in contents.items():
            measure_fetch(f"{cache.producer_url}/new-{name}", content, LARGE_OBJECT_SIZE)
    return convert_to_rates(read_seconds, write_seconds)


def measure_cache(system: str) -> Figures:
    with (create_scratch_directory() as directory,
          start_network(ROUND_TRIP_MICROSECONDS) as network,
          enter_namespace(network.client_namespace),
          start_cache(network, directory, system) as cache):
        if "uring" in system:
            time.sleep(STARTUP_SECONDS / 2)  # The stores take the other half.
        seconds = measure_added_seconds(network, cache, directory, TIMED_HIT_COUNT)
        figures = {f"{operation}_ms": value * 1e3 for operation, value in seconds.items()}
        return figures if system == "valkey" else figures | measure_large_objects(network, cache)


def measure_plain_tcp() -> Figures:
    with (start_network(ROUND_TRIP_MICROSECONDS) as network,
          enter_namespace(network.client_namespace)):
        seconds = measure_plain_transfers(network, os.urandom(LARGE_OBJECT_SIZE), 5)
        return {"round_trip_ms": measure_round_trip(network) * 1e3, **convert_to_rates(*seconds)}
