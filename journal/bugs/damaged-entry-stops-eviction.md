# One damaged entry stopped eviction

**Who found it.** Independent testing of the operator's tools.

**How it showed.** With one flipped bit in an inode record, its tree filled the pool, and writes to other files gave EIO.

**Cause.** The walk looked up 64 inodes in one transaction, whose error ended it. `prune` likewise gave up the rest of the directory.

**Fix.** Both skip the file, and `prune` reports it.

**Test.** `regressions/cache/damaged_entry_stops_eviction`.
