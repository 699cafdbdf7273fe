# A directory's `flock` blocks on a full pool (partly open)

**Who found it.** Independent testing of the mount.

**How it showed.** Without a free record, the call waited until there was one. That of a file gave ENOLCK.

**Cause.** The lock in the pool needs a record, so the host keeps its proxy lock. The kernel sends no request that the daemon could fail.

**Fix.** A lock record takes a data block if no record is free, as one with more than three entries always has. The format is unchanged.

**Rejected.** Releasing the proxy lock allows two holders. Failing the open keeps `rm -r` from freeing space. The emergency reserve has a few units for each worker, which the open directories of one `find` would use up.

**Test.** `tests/regressions/mount/directory_flock_hangs_on_full_pool.py`.

**Cost.** 4 KiB for each locked file or open directory while the records are used up, and a slot of the table beyond the number of records.

**Open.** The call still waits if the blocks are used up too. That needs a lock that takes no space, and so a change of the format.
`directory_flock_hangs_without_free_block.py` is expected to fail. These were considered, and not built:

| Option | Objection |
|---|---|
| Use the emergency reserve only once `/proc/locks` shows a waiter | Locks that stay held would use it up, and `unlink` could then fail on a full pool |
| A few spare records for each host | The call waits again beyond that number of directories |
| One word in the pool as the lock of all directories without a record | Hosts of released versions would ignore it, which gives two holders |
