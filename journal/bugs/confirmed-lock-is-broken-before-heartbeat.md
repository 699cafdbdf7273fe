# A lock that was confirmed after an expiry could still be broken

**Who found it.** Reading the code, after a load test of [the lock in an outage](newly-opened-directory-grants-flock-in-outage.md).

**How it showed.** In the library: after its host had expired, `has_intact_locks` returned true, and another host then took the lock. A mount lets its
programs take a directory's `flock` on that answer.

**Cause.** The host's record stayed expired until its next heartbeat. Setting a lock makes the record live first, and this check did not.

**Fix.** The check does so too.

**Test.** `LockTest.LockThatIsConfirmedAfterAnExpiryIsNotBroken`.

**Cost.** One more word in the check's read set.

**Not established.** One run of that load test counted 22 overlapping holders, with a lease of 2 s, 200 open directories on each host, and a load average
above 100 on 32 cores. It recorded no details, and no later run showed any. This bug is one possible cause. The other is that locking all
directories in an outage took longer than the remaining half of the lease.
