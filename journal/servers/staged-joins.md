# Staged joins

## The problem

A join marked its target as incomplete before it compared a chunk. Every restart of a member is a join, so each restart had an interval in which [one lost machine lost the pool](../bugs/machine-lost-after-restart-loses-pool.md).
The interval grows with the file, and follows every power loss, which is when drives fail.

The missing invariant: from a restart until the member is redundant, both files are complete and have every confirmed change.

## Options

| Option | Verdict |
|---|---|
| Pair two files with equal checksums without a copy | It misses every power loss under load, after which the files differ by the writes in flight |
| Stay complete until the first differing chunk | The same. Also, the primary replies after the first acknowledgement, so the complete file would lack confirmed writes |
| An undo file for the overwritten chunks | A new file format, and a recovery of it in `promote`, `fsck` and each start |
| Buffer the copy, and keep the target's record unchanged (built first) | See below |
| Buffer the copy, and give the target the primary's previous term (chosen) | No format changes. It needs memory for the chunks that differ |

## The first version, and why it changed

The first version left the target's record unchanged, and held all replies until the end of the copy. It passed the three reproductions and 2,000 seeds, and had two faults:

- `CatchUpOverASlowLinkFailsNoWrite` failed: a file that had been sole was 8 MiB ahead of its partner, over a link of 66 kB/s, and hosts got EIO after 60 s.
  The wait could not simply end, since a copy of the primary's file from before the restart could then have served beside the unchanged partner.
- If the *target's* machine was lost during the comparison, the primary needed `promote --force` for the same reason. It had continued by itself before.

The chosen version stores `kBackup`, the new log ID and the primary's *previous* term at the first record. The old copy of the primary then finds neither an older partner nor the same log, so the primary may reply whenever it likes.
The term directly below the primary's would have been wrong: a promotion would prefer the staging file's old content to that copy. With equal terms, it takes the longer history.

So the wait is now only a policy. After a restart from a paired record, the partner has every confirmed change, and replies wait for the whole copy. After a restart from a sole record, it may lack any amount.
Replies then wait for the comparison, and for 2 s of chunk transfers. A rule by the batch counts alone was rejected: when the servers stop one after the other, the hosts' lease renewals always put the second one ahead.

## Limits of the buffer

The primary counts the staged bytes, and sends `kLogStagingEnd` before the record that exceeds the limit. So both ends agree without a further reply. The target is incomplete from there on, as it was before.
The target stores its buffer in one step, and answers nothing meanwhile. That delays no host during a resumption, where the limit is up to 256 MiB. While the primary serves, the limit is 8 MiB, the size of the largest change of a durable log.

At first, a target buffered up to 256 MiB for every resumption, also for a copy that would not fit. Independent testing [measured that](../bugs/resumption-buffers-missed-data-in-memory.md).
The primary now withholds the chunks until the comparison has ended, and the limit beside a sole file is 32 MiB.

A target with unreadable pages does not stage, since it erases them first. Neither does one whose damage has no location, since the new record would validate its checksum.

## Cost

A ring of three in memory, with 6 GiB, was killed and started beside a mount, alternately with each version:

| Seconds | f48d4732 | Staged |
|---|--:|--:|
| Until a write to each partition has returned | 0.30, 0.26, 0.33 | 1.04, 0.90, 0.90 |
| Until the pool is redundant | 0.79, 0.97, 0.89 | 1.09, 0.95, 0.95 |

The pool now serves when it is redundant, and that time grows with the size of a file. Larger pools were not measured.

## What remains

Storing a large buffer can exceed the failover timeout: 256 MiB took 0.8 s on a fast disk. The primary then continues alone until a second join has compared the files again.
A sole file whose partner lacks more than the buffer holds has the only complete copy during the catch-up, as before.

The target is incomplete while it stores the buffer. It needs no message for that, so only its own crash in that step, followed by the loss of the primary, loses the member.

A partner of level 1 does not stage, and a primary of level 1 does not ask for it.
