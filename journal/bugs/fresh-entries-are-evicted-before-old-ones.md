# New entries were evicted beside the old ones of another tool

**Who found it.** Independent testing of builds through mounts.

**How it showed.** One tree had 4,500 old entries in the directories of sccache, and 2,500 newer ones in the flat directory of Bazel. Of 360 victims, 125 to 245 were new on a replicated pool, and all on a mapped one.

**Cause.** A walk filled its sample from the directories that it had found first, and a sixth of any sample was evicted.

**Fix.** A candidate must be no newer than a [cutoff](../cache/eviction-cutoff.md) from a uniform sample.

**Test.** `use/fresh_entries_are_evicted_before_old_ones` and `LruEvictionTest`.

**Cost.** While a tree has such a mixture, its samples come from the table, at about three times the bytes.
