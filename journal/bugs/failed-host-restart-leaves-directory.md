# A failed `cluster restart --host` left an empty directory

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Programs could write into it, beside the pool.

**Cause.** Only `cluster up` cleaned up after a failed start.

**Fix.** The restart removes the mount point too.

**Test.** `tests/regressions/operations/failed_host_restart_leaves_directory.py`.
