# A repeatedly paused waiter delays the mapping lock for seconds (open)

**Who found it.** A review of the lock queue's code.

**How it shows.** A host was paused six times during one fault, and overtaken each time. The other hosts' faults took 0.3, 0.5, 1.0, 2.0, 4.0 and 8.1 s.

**Cause.** A waiter's timeout [doubles](bug-paused-waiter-delays-free-mapping-lock.md) whenever its host resets its overtaken entry, up to 256 s or the end of its lease. It starts again with the next fault.

**Why it stays.** In the pool, a host that resumes and pauses again looks like one that is slow. No fix was built. With a fixed or capped timeout, two fast hosts could overtake a slower one for ever.

**Test.** `mount/repeatedly_paused_waiter_delays_mapping_lock`, an expected failure.
