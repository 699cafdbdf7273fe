# A lock outlives its `close` while the server is paused (open)

**Who found it.** A review of the documented limits.

**How it showed.** `close` returns during the pause. If another host reaches the resumed server first, its `LOCK_NB` fails.

**Cause.** The FLUSH returns once the server counts as disconnected, and the release follows the reconnection.

**Rejected.** Waiting in the FLUSH: it does not say whether it is the last close, and every `execve` sends one, so a holder of a lock file could start no program in an outage. That also helps only until `--reconnect-timeout`. Nothing was built.

Waiting only in a `close` of the process that has set the lock would let it start programs. But a holder's `close` is documented to return in an
outage, which `OutageTest.LockHolderStartsPrograms` checks. It would not be enough either: a host that pauses as soon as `close` has returned may not
have [handled the RELEASE](../mount/mount-timeouts.md#the-waits-for-a-release).

**Test.** `tests/regressions/mount/lock_outlives_close_during_server_pause.py`, which is expected to fail.

**Why no fix is left.** Compare two runs in which the holder's host is cut off and then paused: in one the program closes its descriptor, and in the other it
keeps it. No write of that host reaches the pool in either, so another host must give the same answer in both, and a grant would be wrong in the second.
Only a `close` that does not return could tell them apart, which is the option above.
