#!/usr/bin/env python3
"""The reservation of fallocate() must survive a host that dies while it writes on a full pool.

With --control the host keeps running.
"""
import signal

from engine_harness import run_script
from reservation_harness import find_lost_reservation

run_script(lambda cluster, is_control: find_lost_reservation(cluster, signal.SIGKILL, is_control))
