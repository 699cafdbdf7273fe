# An outage cost a file its reserved blocks

**Who found it.** Independent testing of the [fix for a killed writer](reservation-is-lost-with-killed-writer.md).

**How it showed.** A server paused beyond the reconnect timeout during a write into a range of `fallocate` on a full pool. Afterwards the first write to a reserved block gave ENOSPC.

**Cause.** The failed return of the borrowed blocks was ignored, and they became the worker's surplus. I had noticed that and left it.

**Fix.** The worker keeps them, and returns them before the host's next call. A call that was already waiting for a worker can still take them.

**Test.** `tests/regressions/operations/outage_loses_fallocate_reservation.py`.
