# `fallocate` gave ENOSPC in a tree that was full of evictable entries

**Who found it.** Independent testing of builds through mounts.

**How it showed.** On a full partitioned pool, 35 to 53 of 60 calls for 2 MiB failed, beside over 1,000 entries.

**Cause.** The check of the free space computed that no block was missing, since eviction would make room. It then still required a free sixteenth of the file's partition.

**Fix.** The check succeeds if no block is missing. The reservation then evicts in that partition.

**Test.** `use/fallocate_in_full_cache_gives_enospc`.

**Cost.** None.
