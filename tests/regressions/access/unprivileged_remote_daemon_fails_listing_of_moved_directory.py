#!/usr/bin/env python3
"""Runs unprivileged_daemon_fails_listing_of_moved_directory.py on a remote pool."""
import runpy
import sys

sys.argv.append("--remote")
runpy.run_module("unprivileged_daemon_fails_listing_of_moved_directory")
