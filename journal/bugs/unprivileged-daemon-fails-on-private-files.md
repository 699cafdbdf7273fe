# A daemon without root failed on private files

**Who found it.** Independent testing of permissions and guards.

**How it showed.** With `--allow-other`: two holders of a directory lock, SIGBUS and short copies.

**Cause.** The kernel checks the daemon's calls on its own mount against the modes of other users' files.

**Fix.** Such a mount is refused unless the daemon has `CAP_DAC_READ_SEARCH`. That is a clear error in place of wrong results; it does not make the set-up work without the capability.

**Test.** `tests/regressions/access/unprivileged_daemon_fails_on_private_files.py`.

**Rejected, by reading.** An alias with a permissive mode is another inode, with its own pages, size and locks. A permissive mode or owner for the true node is cached, so other users' checks would use it.
