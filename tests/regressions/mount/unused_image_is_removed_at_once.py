#!/usr/bin/env python3
"""`image remove --idle 10m` must not wait for an image that no mount has looked up.

The stored last use of an image is an access time, which `image add` sets too. With --control, the
idle time is 0.
"""
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    pool = fixture.create_pool("pool")
    fixture.create_image_directory(fixture.mount_pool(pool))
    fixture.add_image(pool, "images/gcc", {"bin/gcc": b"program"})
    idle_time = "0" if fixture.is_control else "10m"
    result = fixture.remove_image(pool, "images/gcc", "--idle", idle_time, timeout="10s")
    return result.stderr if result.returncode != 0 else None


run_test(check_behaviour)
