# One paused partition kept the mappings of all others stale

**Who found it.** Independent testing of the core.

**How it showed.** A host mapped files of several partitions, and one server was paused. Another host overwrote the files of the running servers. Their mappings kept the old bytes for 14 to 24 s.

**Cause.** One thread polls the attributes of all open files in turn, and it waited for the first file of the paused partition.
The first diagnosis was the single batch of `update_content_states`. That batch serves only locks and writable mappings, and is not on this path.

**Fix.** The files are polled by one task for each partition, and the repair of cached paths, which can wait too, has its own task. A pool without partitions starts no thread.

| Option | Why not |
|---|---|
| Skip the partitions that `StallDetector` reports | It reports only a partition for which a batch waits, and the first such batch is the poll's own |
| Move a slow file's poll to a thread of its own | A thousand open files of the paused partition would take a thousand threads and readers |

**Test.** `tests/regressions/core/paused_partition_keeps_other_mappings_stale.py`.

**Cost.** In a partitioned pool, a mount starts up to one short thread for each partition with open files, and one more, every 250 ms. The limit of a tenth of the time now applies to each partition.
