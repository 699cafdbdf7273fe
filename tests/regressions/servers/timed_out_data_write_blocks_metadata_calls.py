#!/usr/bin/env python3
"""A call that needs only member 0 must succeed during the outage of another member.

Member 1 of a striped pool is cut off, and a write to it times out. Expected: the host can still
list a directory. With --control, the write is left out.
"""
import contextlib
import os

from servers_harness import run_test, wait_until


def test(network, is_control):
    first_url = "tcp://" + network.get_endpoint("a")
    url = f"{first_url},{network.get_endpoint('b')}"
    options = ("--size", "128M", "--servers", "2", "--max-hosts", "8")
    network.run_local_command("mkfs", network.get_pool_path("a"), *options)
    network.start_single_server("a")
    arguments = ("mkfs", network.get_pool_path("b"), "--member", "1", "--of", first_url)
    assert wait_until(lambda: network.run_command("b", *arguments).returncode == 0, 30)
    network.start_single_server("b")
    assert wait_until(lambda: "listening on" in network.read_log("b"), 30)
    path = network.mount_pool("host", url, "--reconnect-timeout", "5s")
    content = os.urandom(1 << 20)
    descriptor = os.open(path + "/file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, content)
    network.set_blocked_pairs([("host", "b")])
    try:
        if not is_control:
            with contextlib.suppress(OSError):
                os.write(descriptor, content)
        os.listdir(path)
    except OSError as error:
        return f"listing a directory gives {error}"
    finally:
        network.set_blocked_pairs([])


run_test(test)
