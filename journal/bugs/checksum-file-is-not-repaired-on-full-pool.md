# `fsck --repair` did not restore the base image's checksums on a full pool

**Who found it.** Independent testing of that repair, before its release.

**How it showed.** The flipped bit stayed, and intact base files kept giving EIO.

**Cause.** The repair set emergency priority, but a write of data always allocates its blocks with normal priority.

**Fix.** `replace_block()` takes an emergency block, and frees the damaged one in the same transaction.

**Cost.** None, except that a record that grows by the split extent can keep an emergency unit until the pool has free space.

**Test.** `regressions/operations/checksum_file_is_not_repaired_on_full_pool`.

**Rejected.** A write in place: a paused repair could then write into a block that was freed and reused.
