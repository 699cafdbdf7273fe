# A full disk stopped replicas whose files were all allocated

Found by independent testing of durable pools.

**How it showed.** On a full ext4, grown replicas gave up their roles with ENOSPC. On a full XFS, no server started after a power loss. After a growth, a start deleted a sufficient log, since the larger one did not fit.

**Cause.** A checkpoint wrote whole pages of sums, of which the last exceeded the file. XFS reserves the whole length of an allocation, also for blocks that exist. A new start file needs space too.

**Fix.** The checkpoint ends at the existing sums. Only the missing part of the sums file is allocated. A log is extended in place, and keeps its size if that fails.
Without space for a new start file, the server keeps the old one and warns. Until its next start, it then misses a restore of both the replica and its sums file from the previous stop, unless the partner's term shows it.

**Cost.** None that was measurable or expected.

**Test.** `tests/regressions/disks/full_disk_fails_checkpoint_of_grown_replica.py`, `tests/regressions/disks/full_xfs_prevents_restart.py`, which fail without the fix. `StorageTest.LogKeepsItsSizeIfALargerOneDoesNotFit` covers the log.
