# A directory's `flock` had two holders after an outage of about one lease

**Who found it.** Independent testing of the mount. It was a regression of [the outage lock](newly-opened-directory-grants-flock-in-outage.md).

**How it showed.** Remote hosts have a directory open, and lose their server for about one lease. A host that maps the pool waits for the lock.
After the outage both granted LOCK_EX, in 5 of 5 runs.

**Cause.** The first poll found the lock intact and the host live, and released the outage lock. The heartbeat had failed, and its next attempt was up to
250 ms away. The other host expired this one meanwhile, and broke its lock. Before, the host had yielded to the waiter at that poll.

**Fix.** After half a lease without an answer, the host lets its programs lock only after `FileSystem::confirm_lease()` and a new check of its lock.
That call needs a heartbeat from the last half lease, and then gives the host's record a new stamp.

**Rejected.** Yielding leaves the gap for a waiter that arrives later. A heartbeat alone does not stop a monitor that has already loaded the old one.
The new stamp makes its compare-and-swap fail.

**Cost.** After an outage, a directory's `flock` waits for the next heartbeat, and for two more round trips.

**Test.** `tests/regressions/mount/directory_flock_is_granted_before_heartbeat.py`.

**A twin.** A directory that was first opened between the end of an outage and the next heartbeat got its lock in the pool without this check. Up to 6 of 6 directories then had two holders.
A first script missed it, since all its hosts were inside a heartbeat attempt when the outage ended. With a distinct `--reconnect-timeout` for each host, 3 of 4 runs of four outages showed it.

The host now remembers that its heartbeats have stopped for half a lease, until `confirm_lease()` succeeds. An open during that time takes the proxy lock, and the poll releases it after the same check.
The outage lock follows the age of the heartbeat too, since an answered poll does not renew the lease. An open costs two more readings of the clock. The test is `mount/directory_opened_after_outage_grants_flock`.
