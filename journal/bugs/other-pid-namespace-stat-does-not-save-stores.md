# `stat` from outside the daemon's PID namespace does not save mapped stores

**Who found it.** Independent testing with recorded histories.

**How it showed.** After 20 to 60% of the `stat` calls on a mapped file, another host read the old bytes.

**Cause.** Only a GETATTR that follows its thread's LOOKUP saves stores. All such requests have the pid 0, so any other lookup hid that sequence.

**Fix.** With the pid 0, each GETATTR without a handle saves them. One on a rename's alias saves those of the file's usual node.

**Test.** `tests/regressions/load/other_pid_namespace_stat_does_not_save_stores.py`.

**Cost.** For these callers, `fstat` and permission checks of a mapped file write it back too. A check under the inode's lock can wait for `kStatTimeout`.
