# Damage to a running primary's file is copied by a catch-up

Open. [The content checksum's design](bug-damaged-primary-overwrites-intact-backup.md) admitted this, and a script confirmed it. While a backup was stopped, 512 data bytes of
its primary's file were zeroed. The backup's catch-up replaced its intact block with the damaged one.

A server verifies its checksum only at the start, and a join copies every chunk that differs.

Three fixes were considered, and none was built:

| Fix | Obstacle |
|---|---|
| Compare the two checksums at the end of the join | The intact block is already overwritten |
| Verify the whole file before the join, under the replica's mutex | All batches and status requests wait for that scan |
| Verify it in steps, with each change updating the partial sum | This should work. But it must precede the log, whose first record marks the target as incomplete, and rule 14 needs that record before the first reply. So it changes the protocol and its model |

After a mismatch, one file is damaged and the other is old. The checksum does not locate the damage, so a repair needs a hash for each chunk.

Test, expected to fail: `tests/regressions/servers/damage_of_running_primary_overwrites_intact_copy.py`.
