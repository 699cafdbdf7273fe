# Concurrent appends into reserved blocks gave ENOSPC

**Who found it.** Independent testing of the core.

**How it showed.** Two hosts appended records of 1 MiB into a range of `fallocate` on a full pool. 2 of 10 writers failed at once.

**Cause.** A write borrowed the blocks of its first attempt's position, which the other host had borrowed or written. Only a lack of *spare* blocks led to a retry, and that kept the old position.

**Fix.** The failed attempt records what the file had, and whether a loan existed. A write retries from the start if there was a loan, if it has got fewer blocks than that, or if its position has moved. This replaces an estimate of how many spare blocks a file should have.

**Cost.** An overwrite that fails with ENOSPC reads all hosts' loan records, and each retry searches the pool for space again.

**Test.** `tests/regressions/core/concurrent_appends_into_reserved_range_fail.py`.
