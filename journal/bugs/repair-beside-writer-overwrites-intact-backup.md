# A write during `fsck --repair` copied the damage over the intact backup

**Who found it.** Independent testing of maintenance procedures.

**How it showed.** One bit of a block checksum was flipped in a primary. During the repair, a host created another file, whose checksum was in the same page. The repair printed "repaired 1 of 1 damaged pages", and removed the first file.

**Cause.** The repair made the backup catch up, so the damaged primary was sole, and had to execute the batch. Neither file then had the page's current content, and the catch-up copied the damaged one.

**Fix.** [The intact backup takes over](loss-of-damaged-primary-during-repair-loses-pool.md), and the damaged replica catches up. That page has the cost.

**What remains.** If both files are damaged, such a write still loses the primary's damaged page, and the repair counts it as repaired. Independent testing confirmed that, and `servers/repair_of_both_copies_beside_writer_loses_block` is the expected failure.

**Test.** `tests/regressions/servers/repair_beside_writer_overwrites_intact_backup.py`.

**Later.** The [page repair](../servers/page-repair.md) replaced this fix. No batch changes a damaged page of a primary, so the expected failure passes.
