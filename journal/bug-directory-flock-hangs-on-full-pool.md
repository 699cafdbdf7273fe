# A directory's `flock` blocks on a full pool (open)

**Who found it.** Independent testing of the mount.

**How it showed.** Without a free record, the call waits until there is one. That of a file gives ENOLCK.

**Cause.** The lock in the pool needs a record, so the host keeps its proxy lock. The kernel sends no request that the daemon could fail.

**Rejected.** Releasing the proxy lock allows two holders. Failing the open keeps `rm -r` from freeing space. The emergency reserve has a few units for each worker, which the open directories of one `find` would use up. A fix needs a lock that takes no record, and so a change of the format. Nothing was built.

**Test.** `tests/regressions/mount/directory_flock_hangs_on_full_pool.py`, which is expected to fail.
