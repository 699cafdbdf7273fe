# A torn copy of a grown durable replica is recovered (open)

The recovery refuses an image whose trailer is later than the end of its log. That exposes a sequential copy during which a checkpoint ran, because the trailer is copied last.
In a [grown](../servers/growing-a-pool.md) file the added blocks follow the trailer, so a checkpoint during the copy of those blocks goes unnoticed.

The restored copy then counts as restored instead of torn, and `promote --force` serves it without `fsck --accept`. Its data blocks can be later than its metadata.
The block checksums precede the trailer, so a read of such a block should give EIO. That follows from the code, and was not run.

It has the cause of [the undetected truncation](truncated-grown-replica-counts-as-current.md), but a comparison of sizes cannot show it. None of these options was built:

| Option | Problem |
|---|---|
| Move the trailer to a new last page at each growth | It is the right fix, and changes the format. The former page must become a gap or a block of zeros, and the move must be atomic with respect to checkpoints and power losses |
| Append a second stamp to the image while its log is attached | Its write hides a truncation, and races with the extension that makes its bytes a data block |
| Verify the page sums of the added blocks after each replay | Each restart after a crash would read up to seven eighths of the file |
| Refuse each grown image that needs its log and has another inode | It misses a restore in place, and refuses a valid copy of a killed server's files |

Test: `tests/regressions/servers/torn_copy_of_grown_replica_is_recovered.py`, an expected failure.
