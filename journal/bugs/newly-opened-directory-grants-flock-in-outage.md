# A newly opened directory's `flock` was granted twice in an outage

**Who found it.** Independent testing of the mount. It is what remained of [an older bug](cut-off-host-grants-directory-flock.md).

**How it showed.** A remote host opens a directory, and its server pauses within a second. For ten leases, the host granted LOCK_EX while another host
held it, in 2 of 2 runs. With an outage 5 s after the open, it refused the lock.

**Cause.** The proxy lock needs a descriptor of the daemon, which it opened only after a second, and could not open in an outage.

**Fix.** After half a lease without an answer, a thread of its own opens the directory, and the handler answers that
thread without the pool. Root opens the node by its file handle. Another daemon walks the names that the kernel has, and then tries the opener's
descriptors. Each reply follows an invalidation, so the kernel drops its attributes and no program sees them.

If a program holds the lock, the daemon now waits in the kernel's queue. It used to try every 100 ms, so programs that took turns could keep the lock.

**Rejected.** A shorter delay only narrows the interval. An open before the reply to each OPENDIR would cost every listing a path lookup, and could
[make an unmount fail](unmount-after-directory-close-gives-ebusy.md).

**Test.** `mount/newly_opened_directory_grants_flock_in_outage`, and `access/cut_off_daemons_grant_directory_flock`, whose 12 cases all failed before.
In a load test, six programs on three hosts took turns during nine outages of up to 5 s, with a lease of 2 s and 400 threads that waited for the server.
They counted 2,234 overlapping holders before, and none in one run on each transport afterwards.

**Cost.** One idle thread for each mount, and in an outage one for each directory that a program has locked.

This fix also removed the open in advance, which [was a mistake](cut-off-unprivileged-daemon-grants-flock.md).

**What remains,** by reading. The open in an outage fails, and is repeated every 100 ms, in two cases:

- The daemon can create no thread for its own requests.
- It lacks `CAP_DAC_READ_SEARCH`, and either [may not read the directory](default-permissions-block-handover.md), or no path leads there and the
  opening thread has ended or cannot be traced.

The open in the outage is gone. A remote host now [opens before it answers the OPENDIR](../mount/private-mount.md), which ends both cases.
