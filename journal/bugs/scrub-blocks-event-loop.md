# `fsck --data` of a durable pool blocked hosts

Found by independent testing of durable pools.

**How it showed.** With drives of 30 MB/s, misses took 0.5 s, and there were three failovers. A durable target of a primary in memory also stopped answering during its catch-up.

**Cause.** A scrub read 4 MiB on the event loop, and the target hashed its chunks under the replica's mutex.

**Fix.** Both suspend their session while a thread of the page loader reads.
The first version loaded a whole segment at once. No failover remained, but the slowest miss took 0.29 s, presumably because the log's flushes queue behind those reads. With parts of 512 KiB it took 0.05 and 0.07 s in two runs.

**Cost.** Eight handovers between threads for each segment, and one acknowledgement for each record of hashes.

**Test.** `tests/regressions/disks/fsck_of_durable_pool_blocks_hosts.py`, `tests/regressions/disks/hashing_target_answers_no_status.py`, which fail without the fix.
