# `fallocate` did not evict

**Who found it.** Independent testing of the fixes for builds.

**How it showed.** 46 MiB gave ENOSPC in a tree with 196 MiB of evictable entries. A `write` of that size succeeded.

**Cause.** The early check counted only free space.

**Fix.** It is skipped for a file that the budget of its tree admits.

**Test.** `tests/regressions/cache/fallocate_does_not_evict.py`.
