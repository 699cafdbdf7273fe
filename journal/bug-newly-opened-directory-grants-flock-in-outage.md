# A newly opened directory's `flock` is granted twice in an outage (open)

**Who found it.** Independent testing of the mount. It is what remains of [an older bug](bug-cut-off-host-grants-directory-flock.md).

**How it shows.** A remote host opens a directory, and its server pauses within a second. For ten leases, the host granted LOCK_EX while another host
held it, in 2 of 2 runs. With an outage 5 s after the open, it refused the lock.

**Cause.** The proxy lock needs a descriptor of the daemon, which it opens only after `kDescriptorOpenDelay`, and cannot open in an outage.

**Rejected.** A shorter delay only narrows the interval. Closing it takes an open by the daemon before the reply to OPENDIR. Every listing would then
cost a path lookup, and could [make an unmount fail](bug-unmount-after-directory-close-gives-ebusy.md) if the daemon is not root. Nothing was built.

**Test.** `tests/regressions/mount/newly_opened_directory_grants_flock_in_outage.py`, which is expected to fail.
