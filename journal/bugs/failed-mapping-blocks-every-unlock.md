# One unsavable store failed every unlock

**Who found it.** Independent testing of the mount.

**How it showed.** A program stored into a file that had become a cache entry. Every unlock on the mount then gave EPERM, and its lock stayed held.

**Cause.** Each unlock retried the failed pages of all files, and returned the error before it unlocked.

**Fix.** Only an outage is retried. Other pages are [discarded](msync-succeeds-without-saving.md), which only the calls on their own file report, after they have unlocked.

**Test.** `tests/regressions/mount/failed_mapping_blocks_every_unlock.py`.
