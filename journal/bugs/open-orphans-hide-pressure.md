# Open files without a name hid the pressure

**Who found it.** Independent testing of the [transient space](../cache/transient-space.md), before its release.

**How it showed.** In three ways:

- A scratch file of 1 MiB that was rewritten and truncated stopped the background eviction, and the pool stayed 0.5% free.
- Beside a removed but open file of a fifth of the pool, one large file evicted all 371 entries of a tree, and got ENOSPC instead of EFBIG.
- When such a file stopped counting after a minute, idle hosts left the pool 1% free.

**Cause.** A host added the growth of an orphan to its count, but not its shrinking. It also took an open file for space that is about to be free. Without a pressure limit, nothing bounded the size of a file, and no round followed the end of the counting.

**Fix.** The count follows both directions. A removed file that the reclaimer finds open twice is live data, and that starts a round. A file that has never had a name still counts, since it may be an upload.
So a write that finds the pool full without a pressure limit now gets EFBIG once its file takes half of its tree.

**Test.** `use/reused_scratch_file_stops_background_eviction`, `use/idle_hosts_miss_end_of_transient_space`, `use/large_file_empties_cache_beside_open_removed_file` and `use/large_file_empties_cache_beside_unnamed_file`.

**Cost.** A removed file that was open for longer counts as used for half a second after it is closed.
