# A `flock` on a sealed file outlived its `close`

**Who found it.** Independent testing of the mount.

**How it showed.** About 15% of the non-blocking requests that followed the `close` were refused.

**Cause.** Sealed files had `FOPEN_NOFLUSH`, so nothing marked their locks as closing before the late RELEASE.

**Fix.** The flag is gone.

**Rejected.** Marking each such lock as closing from the start: every true conflict of `LOCK_NB` would take 2 s.

**Test.** `tests/regressions/mount/flock_on_sealed_file_outlives_close.py`.

**Cost.** One more request for each `close` of a sealed file, without a round trip.
