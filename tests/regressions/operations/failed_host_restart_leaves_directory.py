#!/usr/bin/env python3
"""After a failed `cluster restart --host`, no empty directory takes the place of the mount, where
programs would write beside the pool. In the control, the restart succeeds.
"""
import os

from harness.mounts import list_mounts
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    farm = fixture.start_cluster("--hosts=1", "--size=128M")
    if not fixture.is_control:
        os.rename(farm + "/pool", farm + "/moved")
    fixture.run_command("cluster", "restart", farm, "--host=0", check=fixture.is_control)
    if os.path.exists(farm + "/host0") and not list_mounts(farm + "/host0"):
        return "host0 is an ordinary directory"


run_test(check_behaviour)
