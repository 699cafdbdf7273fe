# One slow flush of a replica's record was a failover

**Found by** a review of the servers' design. It may explain some of the failovers without a fault that were seen on busy disks.

**Cause.** `store_record` flushed under the replica's mutex, which each status reply needs. A flush above 400 ms in a handover, a move or the end of a join therefore looked like a dead server.

**Options.**

| Option | Verdict |
|---|---|
| Answer statuses from a snapshot, without the mutex | The event loop that has the request may itself be in the flush, or wait for the mutex |
| Append the ticket only once the record is durable | A paired primary without a ticket is a new state, in which a claim would never end |
| Hold the bytes of the logs until the record is durable (chosen) | To the protocol it is a delay of the network |

**Fix.** A target does not flush, since its acknowledgements already wait for its log. A primary holds its logs, and the former primary of a handover waits while the new one's status names the log.
No replica reports a valid ticket meanwhile. A replica that becomes sole still flushes at once, since no partner waits for it.
The start file is still synchronized under the mutex, once for each process, before the first role. A timeout there only repeats the first join.

**Cost.** A held log is released at the next tick, so a durable handover takes up to 25 ms longer.

**Test.** `SlowFlushesOfTheRecordsCauseNoFailover` runs a move with two handovers and flushes of 600 ms. It catches `durability-record-is-flushed-under-mutex`.
