# poolfs run: results differ from mount

**Who found it.** Independent testing of the connectors.

**How it showed.** `F_GETFL` lost `O_NOFOLLOW`, a link to `/proc/self/fd/N` gave EISDIR, and `statx` had no `stx_attributes_mask`.

**Cause.** The library imitated descriptors and the result of `statx`.

**Fix.** [The kernel opens every descriptor](../mount/kernel-descriptors.md). That entry has the rejected fixes and the cost. `statx` is served only for a missing file, since its other results depend on the kernel's version.

**Test.** `tests/regressions/connectors/run_results_differ_from_mount.py`, `RunTest.ServesPaths`.
