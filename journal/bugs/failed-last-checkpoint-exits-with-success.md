# A stop whose last checkpoint failed exited with 0

Found by independent testing of the operator's tools.

**How it showed.** The drive failed writes, SIGTERM gave the status 0, and a copy of only the image lacked confirmed files.

**Cause.** The last checkpoint runs in a destructor, which can only warn.

**Fix.** After its servers have ended, `serve` reads the flag of each file, and exits with 1 if one still names a log. That also covers a replica that has failed earlier.

**Cost.** None that was measurable or expected.

**Test.** `tests/regressions/disks/failed_last_checkpoint_exits_with_success.py`, which fails without the fix.
