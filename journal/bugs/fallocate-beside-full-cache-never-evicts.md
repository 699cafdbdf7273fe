# `fallocate` outside a cache tree never evicted

**Who found it.** Independent testing of build work through mounts, and then of the fix for incomplete uploads.

**How it showed.** Beside a tree that filled the pool, 10 of 10 outputs of 12 MiB got ENOSPC, so gold could not link. Once [incomplete uploads stopped causing eviction](../cache/transient-space.md), they could take the free tenth, and a range of 6 MiB failed too.

**Cause.** The check before a large reservation counted on eviction only if the file's own tree had a budget.

**Fix.** Before it refuses a range, the check also counts what the largest tree has above its protected share, divided by the number of partitions. The reservation then evicts like a `write`.
A range beyond that is still refused before it evicts anything. The count is an estimate: a tree of open files or of other data has nothing to evict, and the reservation then fails later.

**Test.** `tests/regressions/use/fallocate_beside_full_cache_never_evicts.py` and `stalled_uploads_make_fallocate_fail.py`.
