# Eviction removed files of an extracted archive

**Who found it.** Independent testing of the documented limits.

**How it showed.** A budget removed `packages/store-1.0/testdata/xx/DIGEST`.

**Cause.** Only the last two directories of a path decided.

**Fix.** A layout counts only if it starts at most two levels below the root of its tree, or of the pruned directory. Package caches extract further down. Uploads and independent directories count at any depth.

**Test.** `regressions/limits/eviction_splits_extracted_archive`, and six rows of `cache_entry_paths.h`.

**Cost.** A rename to a layout name loads up to 7 ancestors, which a remote host has cached. A deeper cache is no longer evicted. Data that is put into a layout within two levels still looks like a cache.

**What did not work.** Requiring a declaration for every layout was not built: the budget of each existing tree would silently stop working.

**Within two levels.** A budget still evicted `store-1.0/testdata/xx/DIGEST`. `tar` makes the same calls when it restores a cache and when it extracts a content-addressed store, so I first concluded that only a declaration separates them.
But no supported tool writes a bare `xx/DIGEST`: Bazel puts `ac` or `cas` above it. That layout is dropped, and with it `ac/ac…`, where such a store has 1 in 256 of its files.

| Option | Verdict |
|---|---|
| Evict only uploads and independent directories | Every documented recipe would fill the pool |
| **Keep only the layouts that name their tool or have its key format** | Chosen. A file at `cas/xx/DIGEST` in a tree with a budget has been declared a cache entry |

A cache of another program in the bare layout now needs `cache create --independent`. Its files that were frozen earlier stay immutable.
Tests: four rows of `cache_entry_paths.h`, and `regressions/operations/budget_evicts_other_data_in_cache_layout`.

**What remains, and the attempt.** `operations/budget_evicts_other_data_in_bazel_layout` stores the archive's file and a cache entry with the same function, so no rule without a declaration can keep one and evict the other.
[This patch](no-cache-layouts.patch) requires the declaration, by recognizing no layout. The script's tree, with a budget of 16 MiB, then evicted nothing, and its pool gave ENOSPC within 14 s. It was not kept.
