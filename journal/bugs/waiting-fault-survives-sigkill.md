# A fault that waited for the mapping lock survived SIGKILL

**Who found it.** Independent testing of the [handover of the mapping lock](fault-raises-sigbus-beside-slow-host.md), before its release.

**How it showed.** On a mapped pool with a paused holder, the faulting process still existed 20 s after SIGKILL.

**Cause.** The dispatcher polls only the tracked requests for fatal signals, and tracked a READ only on a remote pool.

**Fix.** It tracks any READ from its first `prepare_wait` on. Declaring every READ as blocking was not built, since each `read` would then pay for it.

**Test.** `mount/sigkill_does_not_end_waiting_fault`.

**Cost.** A READ of the page cache takes the dispatcher's mutex twice, as on a remote pool.
