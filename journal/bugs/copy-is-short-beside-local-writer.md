# A copy was short beside a local writer

**Who found it.** Independent testing of the mount.

**How it showed.** Over half of the copies by `cp` lacked another host's append.

**Cause.** Each WRITE makes the kernel drop the lookups that overlap it, and the refresh never checked its result. `open` also ignored a refresh that had timed out.

**Fix.** The [verified refresh](../mount/cached-size.md#the-verified-refresh) holds the inode's lock while it repeats its lookup. `open` returns its error.

**Test.** `tests/regressions/mount/copy_is_short_beside_local_writer.py`.

**Cost.** Local writes wait for that repetition.
