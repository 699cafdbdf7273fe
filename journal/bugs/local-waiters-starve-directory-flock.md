# The programs of one host kept a directory's `flock` from the others

**Who found it.** A load test of [the lock in an outage](newly-opened-directory-grants-flock-in-outage.md). b65b642 has it too.

**How it showed.** Four programs of one host took turns in the lock, for 0.2 s each. Another host did not get it within 60 s, in 3 of 3 runs.

**Cause.** A host yields only once it has its [proxy lock](../mount/node-identity.md#flock-on-a-directory). It tried that with `LOCK_NB` every 100 ms, and the kernel
passes a released lock to the next waiter within microseconds.

**Fix.** The daemon waits in the kernel's queue, on a thread of its own. A signal ends that wait when no other host waits any more. Otherwise a past
listing on another host would make a later `LOCK_NB` fail. A host whose lock in the pool was broken waits in the same way.

A poll that has taken over half a lease now also checks the lock in the pool again before it lets programs lock. That case is from reading, and has no test.

**Test.** `tests/regressions/mount/local_waiters_starve_directory_flock.py`.

**Cost.** One thread for each directory that a program has locked and another host has open. Overlapping shared holders still keep the lock, as they do on a local disk.
