# Concurrent uploads evicted a cache, and then failed

**Who found it.** A review of the journal.

**How it showed.** By reading: each of several uploads may take half of the tree.

**Cause.** The limit applied to each file alone.

**Fix.** On a full pool, a file without a name evicts from its tree only while all such files together are smaller than the tree's named files. Otherwise it gets EFBIG, and its space goes to the others.

**Test.** `EvictionTest.ConcurrentUploadsTakeAtMostHalfOfTheTree`.

**Cost.** An upload can be refused that would have fitted into the emptied tree.
