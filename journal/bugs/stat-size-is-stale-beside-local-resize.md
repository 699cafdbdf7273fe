# stat gave an old size beside a local resize

**Who found it.** Independent testing of load under faults.

**How it showed.** A quarter of the calls missed another host's write.

**Cause.** Linux 7.3 was observed to return its cached size while a local call extends the file.

**Fix.** The GETATTR waits for the [verified refresh](../mount/cached-size.md#the-verified-refresh), which ends only after that call.

**Test.** `tests/regressions/load/stat_size_is_stale_beside_local_resize.py`.
