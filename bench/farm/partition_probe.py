"""Measures the latency of each partition separately, beside a load.

A client of `poolfs bench` that waits for a failed server delays its next requests to all servers.
Here each partition has its own thread, connection and name. The partition of a name is read from
its inode number before the run, so no request is classified by its outcome.
"""

import http.client
import itertools
import os
import random
import time

from rendezvous import sleep_until

REQUESTS_PER_SECOND = 5
# Each request with its expected status.
REQUEST_CYCLE = [("PUT", 201), ("GET", 200), ("GET", 200), ("DELETE", 204), ("GET", 404)]
# The partition, the scheduled offset and the latency in seconds, the method, and an error or "".
Sample = tuple[int, float, float, str, str]


def select_paths(port: int, prefix: str, partition_count: int) -> list[str]:
    """Returns a path for each partition. The pool must be under half full, since otherwise a new
    inode can avoid the partition of its name.
    """
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)

    def send_request(method: str, path: str) -> str:
        connection.request(method, path, b"probe" if method == "PUT" else None)
        response = connection.getresponse()
        response.read()
        if response.status >= 300:
            raise RuntimeError(f"{method} {path} has status {response.status}")
        return response.getheader("ETag", "")

    paths: dict[int, str] = {}
    for index in range(50 * partition_count):
        path = f"{prefix}-{index}.o"
        _, entity_tag, _ = [send_request(method, path) for method in ("PUT", "HEAD", "DELETE")]
        # "poolfs-POOL-INODE-VERSION". In contrast, st_ino is not the inode number.
        paths.setdefault(int(entity_tag.split("-")[2], 16) % partition_count, path)
        if len(paths) == partition_count:
            return [paths[partition] for partition in range(partition_count)]
    raise RuntimeError(f"the names of {prefix} reach only the partitions {sorted(paths)}")


def probe_partition(partition: int, port: int, path: str, start_time: float,
                    duration_seconds: float) -> list[Sample]:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    connection.request("DELETE", path)
    connection.getresponse().read()
    samples, content, offset = [], b"", 0.0
    for method, expected_status in itertools.cycle(REQUEST_CYCLE):
        offset += random.uniform(0.5, 1.5) / REQUESTS_PER_SECOND
        if offset >= duration_seconds or time.time() > start_time + duration_seconds + 10:
            break
        content = os.urandom(3000) if method == "PUT" else content
        sleep_until(start_time + offset)
        try:
            connection.request(method, path, content if method == "PUT" else None)
            response = connection.getresponse()
            body = response.read()
            is_correct = response.status == expected_status and (
                expected_status != 200 or body == content)
            error = "" if is_correct else f"{method} {path}: {response.status} {body[:60]!r}"
        except (OSError, http.client.HTTPException) as exception:
            error = f"{method} {path}: {exception!r}"
            connection.close()
        latency = time.time() - start_time - offset
        samples.append((partition, round(offset, 2), round(latency, 5), method, error))
    return samples
