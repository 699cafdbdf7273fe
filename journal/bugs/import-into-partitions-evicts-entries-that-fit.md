# An import evicted entries that fitted

**Who found it.** Independent testing of backups.

**How it showed.** `import` stored 6,400 entries that needed 79% of a pool with six partitions, and exited with 0. Of them, 173 to 717 were missing.

**Cause.** Its 64 threads borrowed as many writers, and each reserved blocks in every partition: up to 23% of the pool. The pressure limit counted those as used.

**Fix.** Reservations are [transient space](../cache/transient-space.md). A host whose workers hold over 1/32 of a heap also stops enlarging their batches, since a writer that finds the pool full cannot take the blocks of a busy one.

**Test.** `backup/import_into_partitions_evicts_entries_that_fit`.

**Cost.** Such a host refills more often. In a pool of over a few GiB, its reservations stay below that fraction.
