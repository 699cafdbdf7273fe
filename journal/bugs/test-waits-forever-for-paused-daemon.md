# A test waited forever for a daemon to stop

**Who found it.** Repetition of the regression scripts under CPU contention.

**How it showed.** `core/fenced_mapped_host_overwrites_data` reached its limit of 110 s in 2 of 5 runs, in `waitpid(WUNTRACED)` after a SIGSTOP. With a diagnostic timeout, the daemon did not stop in 3 of 16 further runs.

**Cause.** `waitpid` reports a stop only once every thread has stopped. The daemon's `fuse-node` thread was in `removexattr` on its own mount, in state D, and waited for the inode's lock. A writer held that lock, and waited for the stopped threads. The daemon was paused as intended, so the script's condition was wrong.

**Fix.** `pause_daemon()` in `tests/regressions/core/pause_harness.py` waits until one thread is in state T, and all others in T or D. It replaces that `waitpid` in the five files that used it on a daemon with calls on its mount.

**Test.** The script had no timeout in 48 runs, and showed its open bug in 26. The five other affected scripts had no failure in 20 runs each, and each still shows its bug on a build that has it.
