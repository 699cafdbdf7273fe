# Eviction removed files of an extracted archive

**Who found it.** Independent testing of the documented limits.

**How it showed.** A budget removed `packages/store-1.0/testdata/xx/DIGEST`.

**Cause.** Only the last two directories of a path decided.

**Fix.** A layout counts only if it starts at most two levels below the root of its tree, or of the pruned directory. Package caches extract further down. Uploads and independent directories count at any depth.

**Test.** `regressions/limits/eviction_splits_extracted_archive`, and six rows of `cache_entry_paths.h`.

**Cost.** A rename to a layout name loads up to 7 ancestors, which a remote host has cached. A deeper cache is no longer evicted. Data that is put into a layout within two levels still looks like a cache.

**What did not work.** Requiring a declaration for every layout was not built: the budget of each existing tree would silently stop working.

**Open: within two levels.** `tar` makes the same calls when it restores a Bazel cache, which must be evicted, and when it extracts a content-addressed store, which must not.
The names, modes and digests are the same too, so no rule of the file system separates them. Only a declaration can, and existing trees have none.
Test, expected to fail: `regressions/operations/budget_evicts_other_data_in_cache_layout`.
