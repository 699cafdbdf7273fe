# Concurrent uploads evicted a cache, and then failed

**Who found it.** A review of the journal.

**How it showed.** By reading: each of several uploads may take half of the tree.

**Cause.** The limit applied to each file alone.

**Fix.** On a full pool, a file without a name evicts from its tree only while all such files together are smaller than the tree's named files. Otherwise it gets EFBIG, and its space goes to the others.

**Test.** `EvictionTest.ConcurrentUploadsTakeAtMostHalfOfTheTree`.

**Cost.** An upload can be refused that would have fitted into the emptied tree.

## Racing uploads of one blob

**How it showed.** 24 clients uploaded one blob of 20 MiB to a full pool of 512 MiB. Half of the entries were evicted, and half of the uploads got 413.

**Cause.** The limit above bounds the loss, but each racer still stored a copy of its own.

**Fix.** Racers [share one file](../cache/shared-upload-files.md).

**Test.** `cache/racing_uploads_evict_half_of_full_pool`, and `CacheStoreRaceTest.UploadsOfOneContentTakeTheSpaceOfOne`.
