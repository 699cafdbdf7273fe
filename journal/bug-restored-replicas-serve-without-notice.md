# A new mount could not notice that all replicas were restored

**How it showed.** All servers were stopped, and every file was restored from one backup. The pool became redundant, and a new mount silently lacked a confirmed file.

**The wrong proof.** This page used to say that no fix is possible: each byte that a server can read equals that of the moment of the backup, and a start at that moment must succeed.
That overlooked the inode. No program can set its `ctime`, so no restore reproduces it.

**Fix.** The [sums file](page-repair.md) records the replica's `ctime` at a clean stop. If both replicas differ from their records, the member waits for `promote --force`.
One restored file needs no operator, since its partner is compared with it as before. The verdict stays in the sums file until the replica gets a role, so a restart does not clear it.
Feature bit 1024 says that a record is expected, so the files of earlier releases start.
At first a clear bit also overrode an existing record, so copies from before the upgrade started silently. A record now counts for every file that has a role's state. A new or accepted pool ignores it.

**Rejected.** A witness in the arbiter would be missing after a move or a reboot, which must succeed.

**Cost.** An intended restore, and a `mv`, `chown` or `chmod` of both stopped files, need `promote --force` too.

**What remains.** A rollback of whole block devices restores the inodes as well, and for it the proof holds. A running mount notices it, and fails with EIO.
The proof also holds for a copy from a crash that is written back into the same inodes together with its sums files (read).

**After a crash** there is no recorded `ctime`, and the first fix relied on the dirty flag, which identifies only the inode. A copy from an earlier crash, written back with `cp`, therefore started silently.
The sums file now records the generation of the dirty flag when the replica gets its role. Each run raises that generation first, so every copy from an earlier run has a lower one, and a copy from the same run has an occupied process slot.
Comparing the stored page sums with the content checksum would have detected the copy too, but would have taken each damaged sum for a restore.

**Test.** `tests/regressions/servers/restored_replicas_serve_without_notice.py`, `DamagedPageTest.RestoredFilesWaitForTheOperatorAcrossRestarts` and `DamagedPageTest.FilesRestoredFrom*`.
