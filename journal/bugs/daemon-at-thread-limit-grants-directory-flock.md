# A cut-off daemon at its thread limit granted a directory's `flock`

**Who found it.** Reading the code, and then a script.

**How it showed.** A remote host opened a directory and lost its server. Its daemon could create no thread, and 100 calls waited for the server. The host granted the lock for five leases.

**Cause.** Root [opened the directory only in the outage](newly-opened-directory-grants-flock-in-outage.md). That open needs no answer of the pool, but it needs a request thread, and each of those was waiting.

**Fix.** Every remote host [opens the directory before it answers the OPENDIR](../mount/private-mount.md). In the outage it only calls `flock`. The thread whose requests were answered without the pool is deleted.

**Rejected.** An open at the first poll leaves an interval of 100 ms. Failing the waiting calls, to free their threads, would break `--reconnect-timeout never`.

**Cost.** About 0.14 ms for the first handle of a directory. At the thread limit, an OPENDIR now needs a second request thread, and by reading fails with ETIMEDOUT after 2 s without one.

**What remains.** If a program holds the lock when the outage begins, the daemon needs a thread to wait in the kernel's queue. Without one it tries every 100 ms, so programs that take turns can keep the lock, as `access/cut_off_daemon_at_thread_limit_lets_holders_alternate` shows.

**Test.** `access/cut_off_daemon_at_thread_limit_grants_flock`.

**Attempt at the remainder.** [This patch](flock-waiter-for-each-directory.patch) creates the waiting thread together with the descriptor, and that script passed 2 of 2 runs.
With 1,000 open directories, the daemon then had 1,035 to 1,038 threads instead of 35 or 36. Programs that only open directories would drive it to the limit that causes this bug. A waiter blocks in one `flock`, so directories cannot share one. It was not kept.
