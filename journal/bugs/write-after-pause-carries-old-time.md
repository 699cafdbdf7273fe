# A write after a machine's pause carried the time of the pause

**Who found it.** The design of [the pool time](../core/pool-time.md#a-pause) admitted it for writes. The test showed it for `ftruncate` and `futimens` too.

**How it showed.** A remote host's clocks stood still for a second, as in a paused virtual machine. Its first write to an open file was then older than a file that another host had made during the pause, so `make` would skip the change.

**Cause.** Only the clock word shows such a pause, and a remote host loads it with each batch. These calls commit with their first batch, so they took their time before that.

**Fix.** The commit's reply has the clock word. If that is later than the stored time by more than a tick and the call's duration, of which [at most 1 s counts](delayed-write-is-older-than-output.md), a second commit stores the current time before the call returns, unless the file has another time by then.

| Rejected | Why |
|---|---|
| Ignoring the call's duration. This was built first | Over a link with a delay of 0.6 s, each write changed the time twice, so an input became newer than its output |
| The clock word in the read set of a first attempt | It changes at each tick, so calls would fail their first commit at random |
| A comparison with an upper bound | The protocol has none. Scans can express it, but need up to 35 operations for each commit |

**Cost.** One more commit for a change that follows such a pause. Others can see the old time between the two.

**What remains.** A change of a name, mode or owner that commits with the host's first batch keeps the time of the pause.

**Test.** `PoolTimeTest.ChangeOfAnOpenFileAfterClocksStoodStillIsCurrent`. Without the fix, four of its five changes failed over TCP. `tests/regressions/core/write_changes_modification_time_twice.py` has the slow link.
