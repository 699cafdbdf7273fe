# go-cache named missing files after `GOCACHE` was copied

**Who found it.** Independent testing of the fixes for builds.

**How it showed.** `go list -export` succeeded, and printed a path that did not exist.

**Cause.** A copy that follows links had replaced go-cache's link in `GOCACHE` with a directory, and EEXIST counted as success.

**Fix.** An existing name must be that link. Otherwise the next name is tried, so nothing is removed.

**Test.** `tests/regressions/cache/go_cache_paths_are_missing_after_gocache_copy.py`.
