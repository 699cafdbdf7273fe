# A delayed write was older than the output of its old content

**Who found it.** Independent testing with recorded histories.

**How it showed.** A link held a host's write for 3 s. Meanwhile another host built an output from the old content. The write then committed with a time 2 s before that output, so `make` would keep it.

**Cause.** A change takes its time before its commit. [The correction for pauses](write-after-pause-carries-old-time.md) tolerated the call's whole duration, so that a slow link would not change the time twice.

**Fix.** At most 1 s of the duration is tolerated. A time that changes twice costs a rebuild, whereas an old one costs a stale output.

**Failed first.** That limit alone passed only some rounds. The clock word travelled with a call's first batch, and a commit in a later one did not bring it. Each commit that stores a time now loads it too.

**Cost.** One more word in such a commit, and a second commit after a delay.

**What remains.** A shorter delay, or the pause of a mapped host, keeps the earlier time. A local file system also stamps a write before it copies the data.

**Test.** `tests/regressions/core/delayed_write_is_older_than_output.py`, which fails without the fix. Independent testing found the same for `fallocate`, which had no check at all: `delayed_fallocate_is_older_than_output.py`.
