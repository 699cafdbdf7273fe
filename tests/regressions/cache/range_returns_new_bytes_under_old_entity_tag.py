#!/usr/bin/env python3
"""A download that is resumed with If-Range never combines two versions of a mutable file.

During the resumed GET, another host overwrites two parts of the file, restores its modification
time, as `rsync --inplace -t` does with a fixed time, and creates a hard link.
Expected: the old bytes, or an early close. --control creates no link.
"""
import http.client
import os
import time

from harness.files import MIB
from harness.listener_cluster import ListenerCluster, run_test


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host, other_host = cluster.start_host(), cluster.start_host()
        cluster.create_tree(f"{host.path}/cache")
        path, content = f"{other_host.path}/cache/object", os.urandom(60 * MIB)
        with open(path, "wb") as output:
            output.write(content)
        os.utime(path, (1, 1))
        connection = http.client.HTTPConnection("127.0.0.1", host.port, timeout=30)
        connection.request("GET", "/cache/object", headers={"Range": f"bytes=0-{10 * MIB - 1}"})
        response = connection.getresponse()
        first_part, entity_tag = response.read(), response.getheader("ETag")
        connection.request(
            "GET", "/cache/object", headers={"Range": f"bytes={10 * MIB}-", "If-Range": entity_tag}
        )
        response = connection.getresponse()
        time.sleep(1)  # The listener fills the socket's buffers.
        with open(path, "r+b") as output:
            for offset in (5 * MIB, 55 * MIB):
                output.seek(offset)
                output.write(bytes(MIB))
        os.utime(path, (1, 1))
        if not is_control:
            os.link(path, f"{path}.link")
        try:
            body = first_part + response.read()
        except http.client.IncompleteRead:
            return []
        if body == content:
            return []
        return [f"two complete 206 responses with the ETag {entity_tag} give a mix of two versions"]


run_test(test)
