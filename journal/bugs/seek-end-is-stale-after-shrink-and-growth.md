# SEEK_END was stale after a shrink and a growth

**Who found it.** Independent testing with recorded histories.

**How it showed.** One host emptied and rewrote a file repeatedly. On another one, `lseek` to the end returned a size from before the call.

**Cause.** The lookup of a [refresh](../mount/cached-size.md#the-verified-refresh) reports at most the size for which the padded pages were dropped, but no less than the kernel's, which a local
write may have raised. If the file was small at the first load and larger than the kernel's size at the second, the lookup repeated the kernel's old size, and the refresh took that for success.

**Fix.** Such an attempt is repeated.

**Rejected.** Neither was built. Reporting the small size would drop the stores made since the growth. Repeating each attempt during which the file has grown would starve beside a writer.

**Test.** `tests/regressions/mount/seek_end_is_stale_after_shrink_and_growth.py`, which failed in 3 of 3 runs without the fix.

**Cost.** One more lookup after that race.
