#!/usr/bin/env python3
"""A read-only copy of the mount must stay read-only after `mount --replace` (OPS24, OPS25).

Only a descriptor keeps the copy's mount namespace. With --control, it has an idle process.
"""
from operations_harness import run_test
from sandbox_harness import replace_beside_sandbox

run_test(lambda fixture: replace_beside_sandbox(fixture, is_empty=not fixture.is_control))
