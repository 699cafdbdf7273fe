#!/usr/bin/env python3
"""A host that pauses in a write on a full pool must not fail other hosts' writes to a range that
fallocate() has reserved. With --control the host keeps running.
"""
import signal

from harness.library_cluster import run_test
from reservation_steps import find_lost_reservation

run_test(lambda cluster, is_control: find_lost_reservation(cluster, signal.SIGSTOP, is_control))
