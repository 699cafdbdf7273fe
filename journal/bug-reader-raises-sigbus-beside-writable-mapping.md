# A reader gets SIGBUS beside another host's writable mapping (open)

**Who found it.** A review of the documented limits.

**How it showed.** A load from a read-only mapping raises SIGBUS if its host also has the file open `O_RDWR`, and another host holds the mapping lock.

**Cause.** A page that is served for a load can take a store through the other descriptor, without a request.

**Rejected.** Serving the page without the lock, and discarding its stores at the write-back, which the daemon can now do. SQLite never syncs its shared index, so two hosts would again lose committed rows without an error. See also [the earlier options](mapping-costs.md#the-sigbus-that-stays). Nothing was built.

**Test.** `tests/regressions/mount/reader_raises_sigbus_beside_writable_mapping.py`, which is expected to fail.
