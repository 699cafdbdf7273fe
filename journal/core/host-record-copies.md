# Hosts in a partitioned pool

**Problem.** A reclaimer or a lock's waiter must judge a host by a word in its own partition, or every operation needs a second server. A heartbeat in each partition would cost 64 requests for each tick.

**Design.** The record and the heartbeat are in the host's home partition, and each other partition has a copy of the record. `copy_host_record()` loads the copies, then the record, and swaps every copy, even an equal one.
`specs/record_copies.pml` verifies that in 989,000 states, and detects all three shortcuts: loading the record first, skipping an equal copy, and revoking before the copy.

## Who finishes an update

| Update | If its author stops | Rejected |
|---|---|---|
| Expiry | The three watchers compare their expired hosts' copies in one partition for each watch, and copy if one is live. That costs nothing while no host is expired | Copying once for each observer: 2*P* requests for each expired host and each short-lived runner |
| Renewal | The host's reclaimer copies before it protects the open files again, and an operation that meets an expired copy does so itself | Copying in the heartbeat. A partition that is down would stop it, and the host would expire again |
| Fence | Whoever declares the host dead copies before the revocation | |
| Join | The record's recovery copies | |

A host that leaves expires itself first, since it cannot copy once its record is free.

**A bug on the way.** The copy and the check of the active level followed the claiming CAS, but could be interrupted, which left a live record without a process.
`RejoinTest.InterruptAtEveryAccessAbandonsNoRecord` found it. Both now run with interrupts disabled.

## The pool time

Operations refresh the clock word of each partition that they touch. After a pause in which its clocks stood still, that word is a host's only evidence, so every partition's word must be at most a tick old.

| Option | Result |
|---|---|
| Each host raises only its home's word | Partitions without a host go stale, and the homes drift apart |
| Each host visits a random partition | A word only bounds the time by its age. Three hosts on 16 partitions rarely meet within a tick, so they differ by more than 1 ms |
| All hosts visit partition *tick* mod *P* | As exact as one word. But a host that lags by whole ticks finds words that look current |
| **That, and the first host of a tick raises all other words** | Chosen. It costs *P* requests for each tick in the whole pool, which is the least that keeps *P* words current |

The options were compared by reasoning only. A heartbeat skips its own exchange when its home is the tick's partition, or nobody would be the first.
A step back reaches the partitions one by one, so generations are now ordered, and an older one is overwritten.

**Limits.** The visits and the clearing of hazard slots outside the home share one thread, which waits through an outage of any partition. So does a monitor whose records are there. Heartbeats do not.
A lone host sends all *P* requests of each tick.

**Tests.** `RecordCopyTest` stops the author of each update at every access, and pauses each server for three leases. `PartitionedTimeTest` covers clocks that stood still, and a step back.
