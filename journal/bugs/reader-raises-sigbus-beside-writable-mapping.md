# A reader got SIGBUS beside another host's writable mapping

**Who found it.** A review of the documented limits.

**How it showed.** A load from a read-only mapping raised SIGBUS if its host also had the file open `O_RDWR`, and another host held the mapping lock.

**Cause.** A page that is served for a load can take a store through the other descriptor, without a request. So the load needs the lock.

**Rejected.** Serving the page without the lock, and discarding its stores at the write-back. SQLite never syncs its shared index, so two hosts would again lose committed rows without an error. See also [the earlier options](../mount/mapping-costs.md#the-sigbus-that-stays). All of them took for granted that a mapped page keeps the lock.

**Fix.** The holder [hands the lock over](fault-raises-sigbus-beside-slow-host.md).

**Test.** `MappingLockTest.ReadOnlyMappingNeedsTheMappingLockWhileItsHostHasAWritableDescriptor`, and `tests/regressions/mount/reader_raises_sigbus_beside_writable_mapping.py`.
