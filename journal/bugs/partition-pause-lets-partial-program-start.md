# The pause of one partition let a half-written program start

**Who found it.** Independent testing of partitioned pools.

**How it showed.** A process had written part of a program, and had run a child. The server of its host's home partition paused for 3 s, and another host started the program.

**Cause.** [A flagged writer's mark](stopped-writer-blocks-program.md) was obsolete once its host's heartbeat was 1.5 s old, unless the starting host's own heartbeats had a gap. On partitions, the two heartbeats are on different servers.

**Fix.** The starting host loads that heartbeat itself, 16 times with sleeps of 0.1 s, outside any transaction. The mark is obsolete only if all loads agree. A reply that takes 3 s counts like any other, so time in which the server was absent is no evidence.
The host remembers the stopped heartbeat, so later starts do not wait. The polls begin only for a heartbeat that is 0.5 s old, so the usual start after a `close` does not wait for them.

| Option | Verdict |
|---|---|
| The monitor's age of a heartbeat | It ignores gaps of the server below a quarter of the lease, which is 30 s |
| Count the time between the mount's repeated starts | Their sleeps double up to a second, and the library's callers do not repeat |
| Poll within the call | Chosen |

**A wrong step.** The first version used `load_word()`, which took the wall time in the heartbeat's tag for a write intent. The resulting EIO made every program start without a mark, which nine tests showed.

**Cost.** The first start after a writer's host has stopped takes 1.5 s, even if that was long ago. It took none after the first 2 s.

**Test.** `tests/regressions/core/partition_pause_lets_partial_program_start.py`.
