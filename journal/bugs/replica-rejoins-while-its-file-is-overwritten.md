# A replica rejoined while its file was being overwritten

Found by independent testing of memory servers and partitions. During a slow restore of an old copy over one running replica, reads returned old content without an error.

The server noticed the first page, repaired the header in place, caught up and took its role back. The restore kept writing to the same inode, and nothing is checked between the
first page and the trailer.

A damaged file is now truncated and replaced by a new inode, so the other program writes to a file without a name. That also covers a server that is started during a restore.
Keeping the inode when no other process has it open was rejected, since the only test for that is a lease, which brings a signal and a race.

Cost: a torn or overwritten file is copied whole, and no longer by the chunks that differ. The directory must be writable, as for an absent file, and the file cannot be a bind mount of its own.

Test: `tests/regressions/servers/replica_rejoins_while_its_file_is_overwritten.py`.
