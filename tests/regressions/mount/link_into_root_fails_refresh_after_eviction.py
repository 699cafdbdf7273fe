#!/usr/bin/env python3
"""lseek() needs a refresh, while link() holds the root's lock and waits for it. The kernel has
evicted the entry of the hidden directory, so the refresh needs that lock too.
Expected: both calls succeed. With --control, the link is created in a subdirectory.
"""
from functools import partial

from harness.mount_cluster import run_test
from link_into_root_steps import check_seek_beside_link

run_test(partial(check_seek_beside_link, should_drop_entries=True))
