# A torn copy of a grown durable replica was recovered

The recovery refuses an image whose trailer is later than the end of its log. That exposes a sequential copy during which a checkpoint ran, because the trailer is copied last.
In a [grown](../servers/growing-a-pool.md) file the added blocks follow the trailer, so a checkpoint during the copy of those blocks went unnoticed.
The copy then counted as restored instead of torn, and `promote --force` served it without `fsck --accept`, although its data blocks could be later than its metadata.

It has the cause of [the undetected truncation](truncated-grown-replica-counts-as-current.md), but a comparison of sizes cannot show it.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| Move the trailer to a new last page at each growth | It covers every case, and changes the format. The former page must become a gap or a block of zeros, and the move must be atomic with respect to checkpoints and power losses |
| Append a second stamp to the image while its log is attached | Its write hides a truncation, and races with the extension that makes its bytes a data block |
| Verify the page sums of the added blocks after each replay | Each restart after a crash would read up to seven eighths of the file |
| Refuse each grown image that needs its log and has another inode, or counts as restored | It refuses a valid copy of a killed server's files |
| Verify those page sums only if the image counts as [restored](restored-replicas-serve-without-notice.md) (chosen) | It keeps the format, accepts a valid copy, and leaves an ordinary restart as it was |

`PageSumsFile::check_added_blocks()` runs between the replay and the detachment of the log. After a mismatch the flag still names the log, so the file is refused like any torn copy.
A damaged added block of a restored file has the same result.

With a replica of 56 MB and a log of 32 MiB, `fsck` read 33.6 MB in 75 calls after a kill, and 67.4 MB in 16,521 calls for a copy of the same files. It recovered both.

## A copy that is written back in place

After a kill, within the same run, such a copy [does not count as restored](restored-durable-primary-overwrites-backup.md#what-remains), so its added blocks were not verified.
With such torn copies of all six replicas of a ring, the pool served. Of 120 files that had been deleted during the copy, and whose space was reused, 65 gave EIO, 55 were intact, and none had wrong bytes.

Verifying after every crash would refuse a file for one damaged block, and read terabytes. So the recovery needs a sign of the restore that is not among the restored bytes. Two together cover the restores that tools make:

| The restore | Sign |
|---|---|
| writes only the content | The image keeps the attribute `user.poolfs.stamp`, which a checkpoint raises before it writes pages. It is then beyond the end of the log |
| also writes the attributes and times | The log's modification time differs from its change time, which no program can set |

Either sign only starts the verification, so a false one, as after `chmod`, costs time. The cost otherwise is two system calls for each 4 MiB of a grown replica's checkpoint.
A restore that sets the old attributes but not the times is still missed, and so is one of only the content on a file system without extended attributes.
`torn_copy_of_grown_replica_is_restored_in_place.py` fails without this.

## What remains

The check is skipped if the sums file is absent or new. By the code, the server then reads the whole replica and compares it with the content checksum. That was not run.

Test: `tests/regressions/servers/torn_copy_of_grown_replica_is_recovered.py`, which fails without the fix.
