# A new mount could not notice that all replicas were restored

**How it showed.** All servers were stopped, and every file was restored from one backup. The pool became redundant, and a new mount silently lacked a confirmed file.

**The wrong proof.** This page used to say that no fix is possible: each byte that a server can read equals that of the moment of the backup, and a start at that moment must succeed.
That overlooked the inodes. No program can set a `ctime` or a birth time, so no restore reproduces one.

**Fix.** Whenever a replica gets a role, its server creates the empty file `.NAME.start` anew. The [sums file](../servers/page-repair.md) records that file's birth time, and the replica's trailer ID and generation, which each start raises.

| Restored from an earlier run | What differs |
|---|---|
| The replica | Its generation is lower, or its trailer has another ID |
| Its sums file too | The recorded birth time is that of an earlier start file |
| The start file too | It keeps its later birth time if it is overwritten, and gets a new one if it is replaced |

A copy from the current run has an occupied process slot, and is refused as before. If both replicas differ from their records, the member waits for `promote --force`.
One restored file was at first thought to need no operator, [which was wrong](restored-file-serves-beside-outdated-partner.md). The verdict stays until the replica gets a role, so a restart does not clear it.
Feature bit 1024 says that a record is expected, so the files of earlier releases start. An existing record counts without that bit too, unless the pool is new or accepted.

**The first fix** recorded the replica's `ctime` at a clean stop. It had three faults:

- After a crash it had no record, and relied on the dirty flag, which identifies only the inode. A copy from an earlier crash, written back with `cp`, started silently.
- A clear feature bit overrode an existing record, so copies from before the upgrade started silently.
- A `chmod` or `chown` of both stopped files made a healthy member wait.

| Other option | Verdict |
|---|---|
| Add only the generation for a crash | Built. It misses a copy that includes the sums files |
| Also record the `ctime` of a file that exists only until a clean stop | Built. It detected every copy, but kept two rules, and the wait after `chmod` |
| Compare the stored page sums with the content checksum | It takes each damaged sum for a restore |
| Create the sums file anew at each start, and use its own birth time | It needs its space twice, which a full tmpfs lacks |
| A witness in the arbiter | It would be missing after a move or a reboot, which must succeed |

**Cost.** An intended restore, and a move of both files to another file system or without their hidden files, need `promote --force` too. On a file system without birth times, so does a `chmod` of both start files.

**What remains.** A rollback of whole block devices restores the inodes as well, and for it the proof holds. A running mount notices it, and fails with EIO. `servers/rolled_back_devices_serve_without_notice` shows it with ext4 on a loop device.

**Test.** `tests/regressions/servers/restored_replicas_serve_without_notice.py`, `DamagedPageTest.RestoredFilesWaitForTheOperatorAcrossRestarts`, `DamagedPageTest.FilesRestoredFrom*` and `DamagedPageTest.ChangedModeOrLinkCountIsNoRestore`.
