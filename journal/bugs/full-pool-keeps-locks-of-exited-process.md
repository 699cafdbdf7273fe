# A full pool kept the locks of an exited process

**Who found it.** Independent testing of the core and the library.

**How it showed.** A file had 701 locked ranges. A holder exited while the data heap was full, and its lock stayed for good.

**Cause.** The entries of a file are packed into records of 84. Removing one shifted all later ones, so the release rewrote every record, each in a new block. A worker has 6 emergency blocks. The error was only logged.

**Fix.** Unchanged records are no longer rewritten. Without space for a full rewrite, entries keep their indices, and a removed one is replaced by an entry of an incarnation that no host has. Every reader already treats that as abandoned, and the next change with space drops it. A release that still changes too many records proceeds one record at a time.

**Rejected.** Retrying the release until the pool has space: the lock would be held for as long as the pool is full. A larger emergency reserve: 32 blocks for each worker of the pool.

**Cost.** On a full pool, another host can see an unlock that spans more than six records half done. A waiter that fills a gap can lose its position in the queue.

**Test.** `tests/regressions/core/full_pool_keeps_locks_of_exited_process.py`; `ReservedBlocksTest.UnlocksOfManyRangesSucceedOnAFullPool`.
