#!/usr/bin/env python3
"""A running mount finds replacements with new names, also if it was paused meanwhile.

All three machines of a ring are replaced in turn while a mount's daemon is stopped. Expected: the
mount then reads its file. With --control, one machine is replaced.
"""
from harness.network_cluster import run_test
from scenario_steps import replace_machines_during_pause

run_test(lambda network, is_control: replace_machines_during_pause(network, 1 if is_control else 3))
