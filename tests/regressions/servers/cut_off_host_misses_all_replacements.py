#!/usr/bin/env python3
"""A running mount finds replacements with new names, also if it was cut off meanwhile.

All three machines of a ring are replaced in turn while no packet of theirs reaches a host.
Expected: its mount then reads its file. With --control, the daemon is only stopped.
"""
from harness.network_cluster import run_test
from scenario_steps import replace_machines_during_pause

run_test(lambda network, is_control: replace_machines_during_pause(network, 3, not is_control))
