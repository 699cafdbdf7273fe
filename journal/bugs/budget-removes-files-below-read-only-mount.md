# `cache create` let a job evict the files of a read-only bind mount

**Who found it.** Independent testing of the mount.

**How it showed.** A sandbox had a writable `work`, and `work/inputs` as a read-only bind mount. After `cache create --independent --max-size 16M work`, the hosts evicted 48 of 64 inputs.

**Cause.** The write token covers only the top directory, and the daemon converts everything below it in the pool.

**Fix.** The daemon refuses with EBUSY if any mount namespace that it can see has a mount below the directory. That covers a new tree, an independence and a first budget. The first version refused every change of a budget, so any user's sandbox could block the operator. Independent testing of the fix found that. The conditional unlink had the same gap for a file with a mount on it, and has the same check.
`cache create --pool` needs access to the pool itself, and remains for an operator who wants such a tree.

**Rejected.** Reading only the caller's table fails for a caller of another PID namespace. Skipping the covered directories would leave a tree whose eviction still walks them.

**What remains.** The check has the limits of [the scan of mounts](../mount/submounts-keep-their-names.md): it misses a namespace whose processes the daemon may not trace, or which all hide the mount behind a `chroot`. That was not run.

**Test.** `tests/regressions/mount/budget_removes_files_below_read_only_mount.py` and `mount_of_job_blocks_change_of_budget.py`.
