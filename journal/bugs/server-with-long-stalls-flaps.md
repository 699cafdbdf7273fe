# A server whose stalls exceeded the failover timeout was never excluded

**Who found it.** Independent testing of the [exclusion of slow servers](../servers/slow-server-exclusion.md).

**How it showed.** One of three servers was stopped for 600 ms of every 1,000. Each stall caused a failover, a catch-up and a handover back.
In 12 s there were 24 failovers, a writer spent over 5 s in operations above 300 ms, and `status` named no slow server.

**Cause.** A suspicion needs 1.6 s of evidence within one pairing, and each failover cleared the evidence.

**Fix.** A second measure outlasts failovers. A balance rises by 2 for each tick of a long silence, and falls by 1 for each other tick, so it stays positive while the partner is silent for a third of the time.
The third failover from a silent partner since the balance was 0 begins a probation. The count restarts with a new process, with a reported overload, and if the arbiter is silent too while the log is open.
The other machines are not consulted, since the failover has already happened, and only the return is delayed.

| Other option | Verdict |
|---|---|
| Keep the existing evidence across failovers | The first version of the exclusion did. A suspicion doubles the probation, so a link that is cut twenty times delays redundancy for minutes |
| The stalled server reports its stalls | It misses a link that fails periodically |
| A probation after every timeout | One false failover would leave one copy for 5 s |

This probation does not double. A server whose stalls continue does not pass it, unless they are over 4.8 s apart.

**Result.** The same stalls gave no failover and no operation above 300 ms in the 12 s, and all 24 outputs of `status` named the server. That is one run on a loaded machine.

**Tests.** `SlowServerTest.ReplicaWhoseStallsExceedTheFailoverTimeoutIsExcluded` and `SlowServerTest.RareTimeoutsCauseNoExclusion`.
