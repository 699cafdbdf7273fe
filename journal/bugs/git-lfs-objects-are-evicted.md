# Git LFS objects were evicted

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** A budget and `prune` removed every `lfs/objects/XX/ac/DIGEST`.

**Cause.** Bazel's directory name `ac` is also two hexadecimal digits, and that rule lacked the exclusion of Git LFS.

**Fix.** `xx/ac/DIGEST` is no entry, and neither is its twin `ac/xx/acxx...`.

**Test.** `regressions/cache/git_lfs_objects_are_evicted`, and three rows of `cache_entry_paths.h`.

**Cost.** Bazel's `ac/ac/acac...` cannot be told from Git LFS, so 1 in 65,536 action results stays.
