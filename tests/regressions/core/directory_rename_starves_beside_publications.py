#!/usr/bin/env python3
"""The rename of a directory must end although another host keeps publishing far below it.

A mount with a round trip of 150 ms renames cache/a, while one HTTP client of another mount sends
20 PUTs per second to cache/a/b/. The control sends them to cache/other/b/.
"""

import asyncio
import http.client
import os
import threading
import time

from harness.library_cluster import run_test
from harness.network import find_free_port
from harness.verdict import SetupError

ROUND_TRIP_SECONDS = float(os.environ.get("ROUND_TRIP_SECONDS", 0.15))
RENAME_TIMEOUT_SECONDS = 45


def start_delay_proxy(url):
    server_port = int(url.rsplit(":", 1)[1])
    loop = asyncio.new_event_loop()

    async def forward_bytes(reader, writer):
        try:
            while data := await reader.read(1 << 20):
                loop.call_later(ROUND_TRIP_SECONDS / 2, writer.write, data)
        except OSError:
            pass
        loop.call_later(ROUND_TRIP_SECONDS / 2, writer.close)

    async def serve_client(reader, writer):
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", server_port)
        await asyncio.gather(
            forward_bytes(reader, server_writer), forward_bytes(server_reader, writer)
        )

    server = loop.run_until_complete(asyncio.start_server(serve_client, "127.0.0.1", 0))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return f"tcp://127.0.0.1:{server.sockets[0].getsockname()[1]}"


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "256M")
    url = cluster.start_server()
    port = find_free_port()
    near_mount = cluster.start_mount("near", url, "--http-listen", f"127.0.0.1:{port}")
    cluster.run_command("cache", "create", f"{near_mount}/cache")
    for name in ("a", "other"):
        os.makedirs(f"{near_mount}/cache/{name}/b")
    far_mount = cluster.start_mount("far", start_delay_proxy(url))
    renamer = threading.Thread(
        target=os.rename, args=(f"{far_mount}/cache/a", f"{far_mount}/cache/old"), daemon=True
    )
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    start_time = time.monotonic()
    renamer.start()
    put_count = 0
    while renamer.is_alive() and time.monotonic() < start_time + RENAME_TIMEOUT_SECONDS:
        connection.request("PUT", f"/cache/{'other' if is_control else 'a'}/b/{put_count}", b"x")
        response = connection.getresponse()
        response.read()
        if response.status >= 300:
            raise SetupError(f"PUT gives {response.status}")
        put_count += 1
        time.sleep(0.05)
    has_starved = renamer.is_alive()
    print(f"{put_count} PUTs in {time.monotonic() - start_time:.1f} s")
    renamer.join(20)
    if not os.path.isdir(f"{near_mount}/cache/old"):
        raise SetupError("the rename has failed")
    return "the rename ended only after the PUTs had stopped" if has_starved else None


run_test(find_violation)
