# A conditional unlink identified its file by a serial number

**Who found it.** A review of the journal.

**How it showed.** By reading: a new file with a reused `st_ino` and equal times would have matched.

**Cause.** The condition accepted `st_ino` from the time when a mount showed no inode number.

**Fix.** That alternative is deleted. `prune` already passed the inode number.

**Test.** `SystemCallTest.ConditionalUnlinkSparesATouchedFile`.
