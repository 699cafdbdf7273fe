# Concurrent overwrites of a reserved range gave ENOSPC

**Who found it.** Independent testing of the core.

**How it showed.** Four hosts overwrote disjoint parts of a file after `fallocate`, on a full pool. One failed at once.

**Cause.** While the others had borrowed all spare blocks, the file looked as if it had no reservation.

**Fix.** The loan records count as evidence too. The inode is validated after they are read, since a loan can end in between; the earlier check for borrowed data blocks lacked that.

**Test.** `tests/regressions/core/concurrent_reserved_overwrites_fail.py`.
