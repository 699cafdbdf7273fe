#!/usr/bin/env python3
"""REP4: a running mount finds replacements with new names, also if it was paused meanwhile.

All three machines of a ring are replaced in turn while a mount's daemon is stopped. Expected: the
mount then reads its file. With --control, one machine is replaced.
"""
from scenario_harness import replace_machines_during_pause
from servers_harness import run_test

run_test(lambda network, is_control: replace_machines_during_pause(network, 1 if is_control else 3))
