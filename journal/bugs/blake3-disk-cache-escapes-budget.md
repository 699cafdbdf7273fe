# A Bazel cache with BLAKE3 escaped its budget

**Who found it.** Independent testing of the fixes for builds.

**How it showed.** 64 MiB stayed in `cache/team/bazel` under a budget of 16 MiB.

**Cause.** The new [depth limit](eviction-splits-extracted-archive.md) overlooked Bazel's level `blake3/`.

**Fix.** A directory of that name adds no level.

**Test.** `regressions/cache/blake3_disk_cache_escapes_budget`, and two rows of `cache_entry_paths.h`.
