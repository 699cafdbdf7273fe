#!/usr/bin/env python3
"""A mapped host that resumes after `poolfs fence --powered-off` must not damage other files.

The steps are those of fenced_mapped_host_overwrites_data.py. With --control it is not fenced.
"""
import functools

from harness.library_cluster import run_test
from fenced_mapped_host_overwrites_data import find_violation

run_test(functools.partial(find_violation, fence_options=["--powered-off"]))
