# A slow disk was declared stalled

An independent test ran a pair of 8 GiB on drives of 35 MB/s, under uploads of 4 MB/s. The replicas gave up their roles 4 times in 40 s, although the drives always made progress.

A checkpoint wrote 64 MiB or more to the page cache, and one `fdatasync` then queued all of it ahead of the log's next group. Only a whole group or a whole checkpoint counted as progress.

| Option | Verdict |
|---|---|
| A longer timeout | It must stay below the primary's timeout for its backup, and replies would still wait for the whole checkpoint |
| Count the device's completed requests | Other files would hide a stall, and a file system need not have one device |
| Synchronize each slice | It flushes the drive's cache 16 times or more in each checkpoint |
| Wait for the writeback of each slice (chosen) | `sync_file_range` bounds the queue to 4 MiB, and changes nothing about what is durable |

Each slice counts as progress, and so does each 4 MiB of a large group. In one run of the same test on a loaded machine, both replicas kept their roles, and the longest upload took 0.6 s.
The effect on the throughput of a fast drive was not measured.

A backup whose log stays full for five failover timeouts still loses its role, because its primary then closes the log.

`tests/regressions/servers/slow_disk_is_declared_stalled.py` failed without the fix.
