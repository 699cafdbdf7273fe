# A write-back overrides another host's modification time (open)

**Who found it.** A review of the documented limits.

**How it showed.** A host stores, another sets the time, and the first one's `msync` replaces it by the current time.

**Cause.** The kernel reports no store, so the daemon cannot order it against the other host's call.

**Tried.** [Keeping the other host's time](mappings.md#write-back) also kept it after later stores, which makes `make` skip a change. There was no new attempt.

**Test.** `tests/regressions/mount/write_back_overrides_modification_time.py`, which is expected to fail.
