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

## A shorter delay (open)

**How it shows.** A proxy holds a rename's commit only while another host creates a file, and takes the directory's times and listing. In 5 of 5 runs the listing then changed and the times did not, each in the first round.
Without a proxy, the other host's change, `stat` and listing must all fit between the stamp and the commit of the first.

**Attempt.** With a limit of 0 instead of 0.1 s, the script passed 5 of 5 runs. But a remote host's publication into a directory with two shards then took 12.2 messages instead of 10.2, in each of three runs of 500.
That is two more round trips on the main job, whose cache entries nobody finds by a directory's time. It was not kept.

| Not built | Objection |
|---|---|
| Load the other shards' times in the commit's own batch | It needs no round trip while the stamp is the latest. In a busy directory it rarely is, and each hidden stamp costs a second commit |
| Report the latest time plus a small part of each other recent shard's time | That rises at every change, and costs writers nothing. But it can lie milliseconds ahead, and a host stamps later than each time that it has seen, so the lead would accumulate |

**Test.** `core/briefly_delayed_rename_keeps_directory_time`, an expected failure.

**Second attempt.** In [this patch](directory-time-with-versions.patch), `stat` adds the low 8 bits of each shard's version to the latest time, as nanoseconds. Writers pay nothing, and it also covers a death after the commit and a group of evictions.
The script passed 3 of 3 runs. Of 600 delayed renames, all had left the time equal. With the patch none did, but 6 and 4 in two runs set it *back*, because a version's low bits wrapped.
A program that compares the order of times then gets a new wrong answer. More bits make that rarer, but move the time further into the future. It was not kept.
