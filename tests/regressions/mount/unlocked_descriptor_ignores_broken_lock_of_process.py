#!/usr/bin/env python3
"""A broken `fcntl` lock must fail reads and writes through another descriptor of its process.

That descriptor has never set a lock. With --control the calls use the lock's own one.
"""
from harness.listener_cluster import run_test
from second_descriptor_steps import use_second_descriptor

run_test(lambda binary, is_control: use_second_descriptor(binary, is_control, False))
