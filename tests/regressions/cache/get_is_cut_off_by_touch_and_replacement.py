#!/usr/bin/env python3
"""The GET of a mutable file ends early only after a write, a chmod or a chown.

During a GET of 48 MiB, the file is touched, and its name is then replaced by a rename.
Expected: the whole body arrives. With --control, the file is not touched.
"""
import http.client
import os
import time

from harness.files import MIB, write_sized_file
from harness.listener_cluster import ListenerCluster, run_test

SIZE = 48 * MIB


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host = cluster.start_host()
        tree = cluster.create_tree(f"{host.path}/cache")
        write_sized_file(f"{tree}/object", SIZE)
        write_sized_file(f"{tree}/replacement", 1)
        connection = http.client.HTTPConnection("127.0.0.1", host.port, timeout=30)
        connection.request("GET", "/cache/object")
        response = connection.getresponse()
        time.sleep(1)  # The listener fills the socket's buffers.
        if not is_control:
            os.utime(f"{tree}/object")
        os.rename(f"{tree}/replacement", f"{tree}/object")
        try:
            response.read()
        except http.client.IncompleteRead as error:
            return [f"the body ended after {len(error.partial)} of {SIZE} bytes"]
        return []


run_test(test)
