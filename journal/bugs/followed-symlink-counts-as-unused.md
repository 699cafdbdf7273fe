# Cached reads recorded no use

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** A link that was followed, and a file that was read, every 0.1 s were removed by `--max-age 5s`.

**Cause.** The kernel served both from its page cache.

**Fix.** A close counts as use if its open did. After each READLINK in a cache tree, the daemon has the kernel drop the target.

**Test.** `regressions/cache/followed_symlink_counts_as_unused`.

**Cost.** In a cache tree, following a link costs a request and an invalidation.

**What did not work.** Recording the use at LOOKUP, as the report proposed, would make `lstat` a use. Giving up `FUSE_CACHE_SYMLINKS` would also slow sealed toolchains.
