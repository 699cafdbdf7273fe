# Damage to a running primary's file was copied by a catch-up

[The content checksum's design](damaged-primary-overwrites-intact-backup.md) admitted this, and a script confirmed it. While a backup was stopped, 512 data bytes of
its primary's file were zeroed. The backup's catch-up replaced its intact block with the damaged one.

## Cause

A server verified its checksum only at the start, and a join copied every chunk that differed.

## Options

| Fix | Verdict |
|---|---|
| Compare the two checksums at the end of the join | The intact block is already overwritten |
| Verify the whole file before the join | Rule 14 needs the log's first record before the first reply, so all calls would wait. And a mismatch leaves one damaged file and one old one, with no repair |
| A sum for each chunk of 128 KiB | One write to any of its 32 blocks prevents the repair |
| **A sum for each page, in the server's memory** | Built. The checksum is additive, so the scan at the start and each change compute these sums anyway |

## Fix

Before the primary sends a chunk, it verifies the pages. After a mismatch it asks for the target's bytes, and takes each damaged page whose bytes have the expected sum. That restores
what the log describes, so the roles and their model are unchanged. A page for which neither file has the current content is copied as it is, and logged.
Refusing the join was rejected: the target's page is outdated, and the member would never be redundant again.

The first design only subtracted and added the changed words, and its repair could undo a confirmed write. If damage zeroes a word and a batch then stores zero there, the page's sum
stays that of the old content, which the target has. So a change now verifies each page that it covers in part, and a damaged one is never repaired. A change of a whole page ends its damage.

That left a twin: the running partner has the only intact copy of such a page, and its next catch-up would lose it. A replica that finds such damage therefore drops its role, as after an
overwrite, if its partner holds a valid ticket. It restarts with a wrong checksum, and catches up.

Reads verify nothing on the server. Until a catch-up or a change finds the damage, a read of a damaged block gives EIO.

## Cost

A server needs 8 bytes for each 4 KiB. A change of a word reads its whole page under the replica's mutex, and a change of a whole page no longer reads the old content. A join reads each
chunk that it sends once more. The effect on speed is unmeasured. The log has two new frames.

## Tests

`tests/regressions/servers/damage_of_running_primary_overwrites_intact_copy.py`, `LiveDamageTest`, and two cases of `ReplicaFileTest`.

**Later.** The [page repair](../servers/page-repair.md) replaced the repair of chunks and the loss of the role.
