# A truncation between two cached sizes gave EAGAIN

**Who found it.** Independent testing of truncations.

**How it showed.** Another host extended a file from 0 to 10000 bytes. Outside the daemon's PID namespace, `ftruncate` to 5000 then gave EAGAIN, even after `flock` and `fstat`.

**Cause.** Every size between the old and the new one counted as a possible cached size, and so as [the cleanup of a failed write](write-of-untraceable-process-gives-eagain.md).

**Fix.** A truncation uses `CachedSize::may_have_cached`, as a write does. That is a Bloom filter, so a few other sizes still give EAGAIN once.

**Test.** `tests/regressions/load/other_pid_namespace_locked_truncation_gives_eagain.py`.
