# A lock outlived its `close` in an outage of a full pool

**Who found it.** Independent testing of the core and the library, on the earlier fixes.

**How it showed.** A descriptor with 1,000 locked ranges was closed while the server was paused. Its locks stayed for good.

**Cause.** Only the immediate release had learnt to [work in steps](full-pool-keeps-locks-of-exited-process.md). The deferred one got ENOSPC, and was dropped.

**Fix.** Both use one function, `complete_release()`.

**Test.** `tests/regressions/core/lock_outlives_close_in_outage_of_full_pool.py`.
