# A repeatedly paused waiter delayed the mapping lock for up to a lease

**Who found it.** A review of the lock queue's code.

**How it showed.** A host was paused six times during one fault, and overtaken each time. The other hosts' faults took 0.3, 0.5, 1.0, 2.0, 4.0 and 8.1 s.

**Cause.** A waiter's timeout [doubles](paused-waiter-delays-mapping-lock.md) whenever its host resets its overtaken entry, which went on up to 256 s or the end of its lease. It starts again with the next fault.

**Fix.** The doubling ends at 4 s. In the pool, a host that resumes and pauses again looks like one that is slow, so the limit is a choice between the two.

| Limit | A paused waiter delays a fault by | Two fast hosts can overtake for ever |
|---|---|---|
| None | Up to a lease | No host |
| 4 s | Up to 4 s | A host that needs over 4 s to notice a free lock and commit |
| 250 ms | 250 ms | A host that needs over 250 ms, as a loaded one can |

A host that needs 4 s for two round trips is unusable for a shared mapping anyway.

**Tests.** `mount/repeatedly_paused_waiter_delays_mapping_lock` and `LockQueueTest.MappingWaiterCostsOneTimeoutThatDoublesAtEachReset`.
