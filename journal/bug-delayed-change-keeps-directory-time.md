# A directory's entries changed while its times stayed

**Who found it.** Independent testing with recorded histories. Version 1.1 has it too.

**How it showed.** A host was paused for 0.2 s in a rename. Another changed the directory, and took its times and its listing. After the rename the listing differed, but the times never did. Python's importer and git would keep their cached listing.

**Cause.** Each host stamps its own shard before its commit, and `stat` reports the latest shard. So a later stamp hides a delayed one.

**Fix.** If a commit ends over 0.1 s after its stamp, the host loads the shards. If its stamp is hidden, it stores the current time before the call returns.

| Rejected | Why |
|---|---|
| Validating the other shards in each commit | All writers of a directory would conflict, which the shards exist to prevent |
| Mixing the other shards into the low bits of the reported time | Each change would show, but the time would often step back |

**Cost.** One reading of the clock for each change of a directory, and up to two transactions after a delay.

**What remains.** A shorter delay, a death just after the commit, and all but two of the directories of an eviction's group.

**Test.** `delayed_rename_keeps_directory_time.py` and `paused_rename_keeps_directory_time.py` in `tests/regressions/core/`. Both fail without the fix, the second in 3 of 4 runs.
