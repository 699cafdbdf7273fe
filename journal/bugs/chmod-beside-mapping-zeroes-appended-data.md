# fchmod turned appended data into zeros

**Who found it.** Independent testing of the mount.

**How it showed.** Confirmed records of another host became zeros in the pool, with no error.

**Cause.** The kernel applies the size of a SETATTR reply however old it is. It shrank the file after a refresh, and zeroed the end of a cached page, which then counted as stores.

**Fix.** The [verified refresh](../mount/cached-size.md#the-verified-refresh) waits until the kernel has applied such a reply. For an open file with pages, the reply carries the size that the kernel has.

**Test.** `tests/regressions/mount/chmod_beside_mapping_zeroes_appended_data.py`.
