# A damaged first page overwrote the intact copy

Found by independent testing of the fixes for recovery. With all servers stopped, one bit was flipped in a high-water mark or in the batch history of a primary's file.
That file became the primary again and overwrote its backup, and the pool could not be mounted.

The [content checksum](damaged-primary-overwrites-intact-backup.md) began at offset 4,096, and the superblock's checksum covers neither of the two arrays.
It now covers every word from offset 1,024 on that a join copies. The four stores that a primary makes by itself update it too: the first store of a run, the advance of its position,
its removal, and the clearing of the marks.

Cost, unmeasured: one more word is hashed twice for each batch that writes, on each replica.

Test: `tests/regressions/servers/damaged_first_page_overwrites_intact_backup.py`. The checksum of the replica simulation covers the first page too.
