#!/usr/bin/env python3
"""A host that pauses in a write on a full pool must not fail other hosts' writes to a range that
fallocate() has reserved. With --control the host keeps running.
"""
import signal

from engine_harness import run_script
from reservation_harness import find_lost_reservation

run_script(lambda cluster, is_control: find_lost_reservation(cluster, signal.SIGSTOP, is_control))
