# Entries were evicted from a pool that was 80% full

**Who found it.** Independent testing of the system's limits.

**How it showed.** After the removal of one large file, 24 hosts stored 256 KiB each, and evicted 117 to 209 of 2,967 entries.

**Cause.** With a budget, four failed random probes of the bitmap counted as exhaustion, and they miss free blocks that are adjacent. [An earlier fix](missed-probes-double-eviction.md) scanned the bitmap only after the first eviction step, and only for data blocks.

**Fix.** The refill itself loads the usage after its probes have failed, and scans if over 1/32 of that heap is free. The check in the search for space is gone. A scan without a cursor starts at a random part, so that hosts do not all meet in the first.

**Test.** `limits/adjacent_free_blocks_cause_eviction`.

**Cost.** One load of the usage words before an operation evicts.
