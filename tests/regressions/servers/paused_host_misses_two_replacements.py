#!/usr/bin/env python3
"""A running mount finds replacements with new names, also if it was paused meanwhile.

Machines a and b of the ring a,b,c are replaced in turn while a mount's daemon is stopped. Expected:
the mount then reads its file. With --control, only a is replaced.
"""
from harness.network_cluster import run_test
from scenario_steps import replace_machines_during_pause

run_test(lambda network, is_control: replace_machines_during_pause(network, 1 if is_control else 2))
