# An interrupted upload evicted entries

**Who found it.** Independent testing of the cache listeners.

**How it showed.** A client sent 39 of 40 MiB to a full pool of 128 MiB, and disconnected. Over a tenth of the entries were gone.

**Cause.** Each part evicted when it found the pool full, and the background eviction counted the incomplete file as live data.

**Fix.** An incomplete upload is transient space, and [moves to `$TMPDIR`](../cache/spooled-uploads.md) instead of evicting.

**Test.** `cache/interrupted_upload_evicts_entries` and `FullCacheStoreTest`.

**Cost.** An upload that exceeds the free space is copied once more.
