# A mapping faulted within the size that fstat gave

**Who found it.** Independent testing of load under faults.

**How it showed.** SIGBUS and a false end of the file, beside `access` calls.

**Cause.** The invalidation by which each LOOKUP discards its own reply also discarded that of the refresh.

**Fix.** The other replies wait for the lookup of the [verified refresh](../mount/cached-size.md#the-verified-refresh).

**Test.** `tests/regressions/load/mapping_faults_within_size_beside_lookups.py`.
