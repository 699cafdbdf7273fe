# poolfs run: open leaves mapping stale

**Who found it.** Independent testing of the connectors.

**How it showed.** A mapping kept old bytes after `open` and `fstat` of its file.

**Cause.** Served calls never refreshed the kernel's pages and size.

**Fix.** [The kernel opens every descriptor](../mount/kernel-descriptors.md). That entry has the rejected fixes and the cost. `stat` of a path had the same flaw, and now falls back while the file is open on the mount.

**Test.** `tests/regressions/connectors/run_open_leaves_mapping_stale.py`, `StatusOfAMappedFileFallsBack`.
