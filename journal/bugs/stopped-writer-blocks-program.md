# A stopped host kept a finished program from starting

**Who found it.** Independent testing with recorded histories. Version 1.1 did not have it.

**How it showed.** A host wrote a program, closed it, renamed it into place, and was paused. Every other host got ETXTBSY from `execve` for a whole lease.
The same followed a host's death in the middle of writing, even after another host had repeated the build step. That took 122 s.

**Cause.** [The writer's mark](half-written-program-runs.md) counted for as long as its host had a lease. Only the RELEASE removes it, and the kernel sends that after `close` has returned.
We had noted this as a cost. It breaks the promise that a stopped host stalls nobody.

**Fix.** A FLUSH flags the mark, and the handle's next change clears the flag. Setting a mark flags those of all other hosts. A flagged mark counts only while its host's latest
heartbeat is at most 1.5 s old, and a start waits 2 s anyway. So a running host's mark holds as before, and so does that of a stopped host that made the file's latest change and has closed nothing since.

**Failed first.** Independent testing broke the first version in four ways, each of which has a script in `tests/regressions/core/`:

| Script | Cause | Now |
|---|---|---|
| `server_pause_lets_partial_program_start` | A server's pause made every heartbeat old | The starting host's own heartbeats must have succeeded throughout the 1.5 s |
| `paused_last_writer_lets_partial_program_start` | A host did not know that another had flagged its mark | Each change clears its host's flags in its own transaction |
| `deferred_close_lets_partial_program_start` | A FLUSH in an outage set the flag after a later write | The change waits for that commit, or cancels it |
| `outage_blocks_exec_beside_open_program` | Each `exec` waited until its host had noticed the outage | A FLUSH waits at most 0.2 s |

| Rejected | Why |
|---|---|
| Removing the mark at each FLUSH | Every `exec` of a child closes the inherited descriptor, so a half-written program would start without any fault |
| Ignoring every mark of a silent host | The half-written program of a paused host would start after 2 s |
| Removing foreign marks in a truncation | It needs a record on a full pool, and misses a rewrite without `O_TRUNC` |

**Cost.** One more commit at the `close` of a changed executable, and one at a change that follows the `close` of a duplicate. A start that follows such a fault waits up to 2 s, once.

**What remains.** If a duplicate was closed after the last change and the host then stops, the half-written program starts after 1.5 s, as it would after a local writer's crash. The writer's next change gets ETXTBSY. A host that stops within a FLUSH that has taken over 0.2 s still blocks the program until another host rewrites it. A `close` before the last page fault or before `chmod +x` [needed another fix](stopped-linker-blocks-program.md).

**Test.** `LockTest.PausedWriterBlocksOnlyAProgramThatItIsWriting`. In `tests/regressions/core/`, `paused_host_blocks_published_program.py` and `failed_writer_blocks_rebuilt_program.py` fail without the fix.
