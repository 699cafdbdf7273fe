# Concurrent opens of directories failed with ETIMEDOUT

**Who found it.** A load test of [the lock in an outage](newly-opened-directory-grants-flock-in-outage.md).

**How it showed.** 256 threads of a remote host each opened a deep directory that another host had open. In three runs, 64 to 247 of the opens failed.

**Cause.** Each such open takes a [proxy lock](../mount/node-identity.md#flock-on-a-directory), and one thread resolves all their paths. The timeout of 2 s, which is
meant for a deadlock in the kernel, also counted the time in that thread's queue.

**Fix.** These calls time out only after 2 s in which none of them has finished. The repair of a renamed directory's path kept its fixed timeout, which was
[a bug too](fstat-beside-directory-opens-gives-estale.md).

**Test.** `tests/regressions/mount/concurrent_directory_opens_time_out.py`.

**Cost.** Such an open can wait for longer than 2 s.
