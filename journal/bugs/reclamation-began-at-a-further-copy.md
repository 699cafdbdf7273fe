# Bug: the reclamation of a distributed directory began at a further copy

**Symptom.** 2 of 40,000 partitioned seeds ended with `reclaim bitmap: the bit of table slot N does not match its entry`.

**Cause.** A host's orphan queue holds slot indices. Another host can reclaim the orphan, and any record can then reuse the slot.
If that was a further copy of a removed directory, `reclaim_inode()` took it for the home copy. It scanned the hazard slots of the wrong partition, freed all copies, and left the home copy's reclaim bit set.

**Fix.** `reclaim_inode()` skips an inode without a reclaim bit, which only the home copy has.

**Test.** `DirectoryPlacementTest.ReclamationIgnoresAQueuedSlotThatHoldsAFurtherCopy` fails without the fix.
