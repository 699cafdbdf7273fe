#!/usr/bin/env python3
"""No valid rename of rename_among_moved_directories_gives_estale.py gives EINVAL either."""
import runpy
import sys

sys.argv += ["--variant", "einval"]
runpy.run_module("rename_among_moved_directories_gives_estale")
