# `fsck --repair` restored only the first extent of the base image's checksums

**Who found it.** Independent testing of that repair, before its release.

**How it showed.** A flipped bit in a later block stayed, and intact base files kept giving EIO.

**Cause.** A size was passed as the end of a range, so the search found the first extent for every block.

**Fix.** It searches for the block itself.

**Test.** `tests/regressions/operations/second_damaged_checksum_block_is_not_repaired.py`.
