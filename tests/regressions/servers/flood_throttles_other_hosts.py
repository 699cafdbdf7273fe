#!/usr/bin/env python3
"""One host floods a full cache with large objects, and the write throttle then delays the small
PUTs of another host by up to 0.5 s. Only the flooding host may be throttled. A GET is never
throttled, so its latency shows how much of a delay the load of the machine explains.

The pool is replicated and partitioned.
--control leaves the flood out.
"""
import concurrent.futures
import http.client
import itertools
import json
import statistics
import threading
import time

from harness.network import find_port_pair
from harness.ring_cluster import run_test

SMALL_OBJECT, LARGE_OBJECT = bytes(16_000), bytes(8_000_000)
FLOOD_CLIENT_COUNT = 8
MEASURED_PUT_COUNT, PUT_INTERVAL_SECONDS = 100, 0.04
MIN_THROTTLE_DELAY_SECONDS, MAX_PUT_TO_GET_RATIO = 0.25, 8


def test(ring, is_control):
    flooding_port, port = find_port_pair(), find_port_pair()
    ring.mount_pool("--http-listen", f"127.0.0.1:{flooding_port}")
    tree = ring.mount_pool("--http-listen", f"127.0.0.1:{port}") + "/cache"
    ring.run_command(
        "cache", "create", "--independent", tree, "--max-size", "100%"
    ).check_returncode()
    object_numbers, flood_statuses = itertools.count(), []
    stop_event = threading.Event()

    def send_request(target_port, method, body=None):
        start_time = time.monotonic()
        connection = http.client.HTTPConnection("127.0.0.1", target_port, timeout=60)
        try:
            connection.request(method, f"/cache/objects/{next(object_numbers)}", body)
            return connection.getresponse().status, time.monotonic() - start_time
        finally:
            connection.close()

    def count_evictions():
        status = json.loads(ring.run_command("status", ring.url, "--json").stdout)
        return status["cache_trees"][0]["evictions"]

    def flood_cache():
        while not stop_event.is_set():
            flood_statuses.append(send_request(flooding_port, "PUT", LARGE_OBJECT)[0])

    # The PUTs overlap, since a sequence of them would outlast the throttle.
    def measure_requests(index):
        time.sleep(index * PUT_INTERVAL_SECONDS)
        return send_request(port, "GET")[1], *send_request(port, "PUT", SMALL_OBJECT)

    while count_evictions() == 0:
        ring.run_command(
            "bench", f"http://127.0.0.1:{flooding_port}/cache", "--keep", "--external-eviction",
            "--mix", "create=1", "--sizes", "40k", "--clients", "8", "--duration", "1s",
        )  # fmt: skip
    with concurrent.futures.ThreadPoolExecutor(FLOOD_CLIENT_COUNT) as executor:
        floods = [] if is_control else [
            executor.submit(flood_cache) for _ in range(FLOOD_CLIENT_COUNT)
        ]
        try:
            with concurrent.futures.ThreadPoolExecutor(MEASURED_PUT_COUNT) as clients:
                results = list(clients.map(measure_requests, range(MEASURED_PUT_COUNT)))
        finally:
            stop_event.set()
        for flood in floods:
            flood.result()
    assert is_control or 201 in flood_statuses, f"the flood has the statuses {set(flood_statuses)}"
    get_latencies, statuses, put_latencies = zip(*results)
    if set(statuses) != {201}:
        return f"the small PUTs have the statuses {set(statuses)}"
    get_p90, put_p90 = (statistics.quantiles(x, n=10)[-1] for x in (get_latencies, put_latencies))
    print(f"p90: GET {get_p90 * 1000:.0f} ms, PUT {put_p90 * 1000:.0f} ms")
    if put_p90 > MIN_THROTTLE_DELAY_SECONDS + MAX_PUT_TO_GET_RATIO * get_p90:
        return "the small PUTs are throttled"
    return None


run_test(test, server_options=("--size", "1G"))
