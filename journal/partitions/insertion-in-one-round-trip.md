# A new name in one round trip

## Problem

The kernel holds a directory's lock during `CREATE` and `RENAME`, and every lookup of an uncached name in that directory waits. With four hot directories and a round trip of 4 ms,
the lock was the mount's limit: the p99 at the peak was 0.9 to 1.7 s.

An insertion took two round trips. R5 requires it to write the home bucket's version as loaded before the scan, and a host cannot know that word for a bucket that it has never seen.

## Options

| option | verdict |
|---|---|
| Let the preceding `LOOKUP` load the buckets | That was the state. The kernel sends that lookup under the lock too |
| Keep a temporary file on the host until its rename | It weakens a promise: the file would be invisible to other hosts |
| A server operation "insert this name" | The server would know the table and the commit protocol |
| Compare-and-swap whose expected value comes from an earlier load of the batch | A host that completes the transaction for a paused owner needs the old value, and the descriptor is written before that load |
| **Retag, then scan** | Chosen |

`kRetag` replaces the tag of the bucket's version with one that the host has drawn, if its value is the assumed one and it holds no write intent. From there on, the host knows the word, and
the ordinary commit follows in the same batch. `kScan` fails the batch if a slot of the two buckets has the name's fingerprint or a write intent. Any failure falls back to the two round trips.
A retag alone is harmless: it only makes concurrent readers of that version retry.

## Result

Together with the lookups that the daemon answers by itself, a publish holds the lock for one round trip in each call. On 48 machines the mount's publish p99 at the peak went from 1,745 to 189 ms, its hit p99 from 1,611 to 83 ms,
and its closed loop with 3 kB from 28,000 to 46,000 operations/s. Compressed frames arrived between the two runs, so part of that gain is theirs.

## What was missed at first

- The replication log did not count a scan's range as read, so a scan could have relied on a word that the backup lacked.
- A failed assumption skips the rest of its batch, including staged data that the transaction had already counted as sent. No operation combined the two yet; the data is now sent again.
