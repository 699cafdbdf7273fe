# A directory's `flock` outlasted its `close`

**How it showed.** A remote host with 500 open directories closed one that it had locked. For about 0.1 s after the RELEASEDIR, another host's `LOCK_NB` failed.

**Cause.** A RELEASEDIR [must not wait for the daemon's own calls](io-uring-close-of-directory-keeps-mount-busy.md), and releasing the proxy lock was one. So it left every directory with a descriptor to the polling thread, which first polled all the others.

**Fix.** The descriptor is now [in the main table](../mount/private-mount.md), so the RELEASEDIR releases both locks itself. Only the `close` runs on another thread, since it can be the last use of an unmounted superblock.
If a poll has the directory's mutex, the RELEASEDIR waits for it, unless that poll is waiting for the kernel.

**Rejected.** Letting the polling thread take closed directories first only shortens the interval, so the script would fail now and then.

**What remains,** by reading. A host that has a writable mapping must save its stores first. A RELEASEDIR cannot wait for that, so the polling thread still releases the lock.

**Test.** `mount/closed_directory_stays_locked`.
