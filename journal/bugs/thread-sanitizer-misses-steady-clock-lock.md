# ThreadSanitizer reported the unlock of an unlocked mutex

**How it showed.** `FaultScenario.full-pool-faults/tcp` failed under ThreadSanitizer, at the end of `DirectoryLocks::remove_handle`.

**Cause.** That function had begun to wait with `try_lock_for`, which calls `pthread_mutex_clocklock`. The runtime of GCC 12 exports an interceptor only for `pthread_mutex_timedlock`,
so it missed the lock and saw the unlock. The report needs a contended mutex, and is therefore intermittent. The daemon was right.

**Fix.** It waits until a time of the system clock, like the daemon's two other timed locks. A suppression would have hidden real reports, and the missed lock would still have caused false reports of races.

**Test.** The object no longer refers to `pthread_mutex_clocklock`. No test forces the contention.
