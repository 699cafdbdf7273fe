# A directory's `flock` did not synchronize mappings

**Who found it.** Independent testing of the mount.

**How it showed.** A mapped counter under a directory's `flock` ended at 25 of 40.

**Cause.** The handover of the lock in the pool neither saved stores nor refreshed pages.

**Fix.** A host saves all stores after it has taken its proxy lock or closed the directory, and only then releases the lock in the pool. It refreshes its pages before its programs can lock.

**Rejected.** Saving in the RELEASEDIR: that is a background request, and enough of them occupy every slot that the WRITEs need. The polling thread saves once for all directories.

**Test.** `tests/regressions/mount/directory_flock_does_not_synchronize_mappings.py` and `LockHandoverTest`.

**Cost.** The daemon cannot tell a listing from a lock. So a directory's first open takes one more round trip while files have pages, and its last close starts a write-back of all mappings.
