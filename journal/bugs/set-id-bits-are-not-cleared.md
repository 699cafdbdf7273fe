# Set-ID bits were not cleared

**Who found it.** Independent testing of permissions and guards.

**How it showed.** They survived `chown(-1, -1)`, and a write or truncation by user 0 without `CAP_FSETID`.

**Cause.** The daemon ignored the kernel's KILL_SUIDGID flags, and the empty SETATTR of that `chown`.

**Fix.** `Caller::should_clear_set_id_bits` carries both into the transaction, also for `O_TRUNC`.

**Test.** `tests/regressions/access/set_id_bits_are_not_cleared.py`.

**Limit.** `chown(-1, -1)` by another user than the owner succeeds and keeps the bits. The kernel sends the same request before that user's `fallocate`, which must not fail.
