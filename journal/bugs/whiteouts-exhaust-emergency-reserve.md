# Whiteouts used up the emergency reserve

**Who found it.** Independent testing of the core and the library, on the earlier fixes.

**How it showed.** On a full pool, 78 of 210 unlinks of files over base names failed. Then an unrelated `close` gave ENOLCK and kept its lock, and a shrinking `truncate` gave ENOSPC.

**Cause.** The [first fix](unlink-over-base-name-fails-on-full-pool.md) took the whiteout from the emergency reserve, and trusted the removal log to give the replaced record back. But any host may release that log, and use the record for a new file.

**Fix.** Without space, the same transaction frees the replaced record, so the reserve is unchanged. That equals an immediate release of the log: a listing that needs the record restarts.

**Test.** `tests/regressions/core/whiteouts_exhaust_emergency_reserve.py` and `tests/regressions/core/whiteouts_make_unlock_and_truncate_fail.py`.
