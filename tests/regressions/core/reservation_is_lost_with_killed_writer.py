#!/usr/bin/env python3
"""The reservation of fallocate() must survive a host that dies while it writes on a full pool.

With --control the host keeps running.
"""
import signal

from harness.library_cluster import run_test
from reservation_steps import find_lost_reservation

run_test(lambda cluster, is_control: find_lost_reservation(cluster, signal.SIGKILL, is_control))
