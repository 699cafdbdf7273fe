# An aborted call made its host fence itself

**Who found it.** Independent testing of clients and connectors.

**How it showed.** On a partitioned pool, jobs that renamed in a cache tree were killed one after another. The host logged that it was fenced, although nobody had fenced it.
An unrelated program's `flock` was broken, and another host took it. With `AbortScope`, the library showed it within 0.2 s and without any fault.

**Cause.** An abort leaves an abandoned write, which the next batch of any thread resolves. A thread that was aborted while it waited for that task got EINTR.
`Transaction::commit()` takes each error of a started commit, except ETIMEDOUT, for a lost access.

**Fix.** `resolve_abandoned_writes()` runs in `run_wait()`, like every other wait of a connection, so an abort gives ETIMEDOUT. Accepting EINTR in `commit()` would have left that rule broken for the other callers.
A wait for a lock that an abort ends now gives EIO with `is_outage` too, as `abort_scope.h` says.

**Test.** `tests/regressions/core/aborted_call_breaks_locks_of_its_host.py` and `mount/killed_job_breaks_locks_of_its_host.py`.

**Cost.** None while no write is abandoned.
