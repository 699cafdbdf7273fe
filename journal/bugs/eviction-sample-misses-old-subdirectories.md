# The eviction sample missed old subdirectories

**Who found it.** Independent testing of the system's limits.

**How it showed.** The older half of a tree was in a subdirectory of a flat directory, as Turborepo stores a team's artifacts. Of 400 victims, 291 to 400 were in the newer half.

**Cause.** A walk finds a subdirectory among many files only when it draws that leaf, and it restarted after 20 s. A sixth of any sample was evicted.

**Fix.** A candidate must be no newer than a [cutoff](../cache/eviction-cutoff.md) from a uniform sample.

**Test.** `limits/eviction_sample_misses_old_subdirectories`, in which 0 of 800 victims are now in the newer half, and `LruEvictionTest`.

**Cost.** While a tree has such a layout, its samples come from the table, at about three times the bytes.
