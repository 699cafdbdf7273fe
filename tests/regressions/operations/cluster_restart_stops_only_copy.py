#!/usr/bin/env python3
"""`cluster restart --server` keeps a replicated pool in service, also if one replica is dead: it
starts that one before it stops the other. In the control, no replica is dead.
"""
import os
import signal

from harness.files import read_file, write_file
from harness.operator_cluster import run_test


def check_behaviour(fixture):
    farm = fixture.start_cluster("--hosts=1", "--size=128M", "--replicas=2")
    if not fixture.is_control:
        os.kill(int(read_file(farm + "/server.1.pid")), signal.SIGKILL)
    write_file(farm + "/host0/file", b"saved")
    fixture.run_command("cluster", "restart", farm, "--server")
    # A server writes its pid file when it starts.
    times = [os.stat(f"{farm}/{name}.pid").st_mtime_ns for name in ("server", "server.1")]
    if not fixture.is_control and times[0] < times[1]:
        return "the only running replica was restarted before the dead one"
    return read_file(farm + "/host0/file") != b"saved" and "the file has changed"


run_test(check_behaviour)
