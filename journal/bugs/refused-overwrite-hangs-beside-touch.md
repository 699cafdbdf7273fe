# A write that could not succeed waited while another host touched the file

**Who found it.** Independent testing of the core.

**How it showed.** On a full pool, an overwrite returned ENOSPC only 2 s after another host's last `utime`.

**Cause.** The handle had once called `fallocate`, so the write waited for spare blocks that nobody had borrowed. Each new change time counted as a borrower's progress.

**Fix.** A write waits only [for a loan that it has seen](concurrent-appends-into-reserved-range-fail.md). Progress needs both a new change time and other loans.

**Test.** `tests/regressions/core/refused_overwrite_hangs_beside_touch.py`.
