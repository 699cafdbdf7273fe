# A paused waiter delayed a free mapping lock for 10 s

**Who found it.** Independent testing of the [handover of the mapping lock](fault-raises-sigbus-beside-slow-host.md), before its release.

**How it showed.** A host was paused while its fault waited. A third host's fault then took 10.1 s, although the lock was free.

**Cause.** A host requests the lock again right after a handover. A fixed timeout of 10 s kept it from overtaking a slow waiter, and applied to a paused one too.

**Fix.** The timeout starts at the 250 ms of other locks. It doubles whenever the waiter's host resets its overtaken entry, which a slow host does and a paused one does not.

**Test.** `LockQueueTest.MappingWaiterCostsOneTimeoutThatDoublesAtEachReset` and `mount/paused_waiter_delays_free_mapping_lock`.

**Cost.** A slow host is overtaken a few times before its timeout is long enough. If it pauses after that, the others wait for the doubled timeout once.
