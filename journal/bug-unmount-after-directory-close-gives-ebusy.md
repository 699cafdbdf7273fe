# An unmount just after closing a directory gives EBUSY (open)

**Who found it.** Independent testing of the mount. It is a regression of [the proxy lock in an outage](bug-cut-off-host-grants-directory-flock.md).

**How it shows.** The pool is remote, the daemon is not root, and a directory has been open for over a second. `umount` right after the `close`
failed in 14 of 20 rounds, and `fusermount3 -u` in 1 of 10.

**Cause.** By reading: the daemon opens the directory in advance, to lock it in an outage. Only root can clone the mount, so this descriptor is on the
real one. The daemon closes it at the RELEASEDIR, for which `close` does not wait.

**Rejected.** Without that descriptor, such a host would grant an exclusive `flock` that another host holds, in every outage beyond its lease.
That is worse than an error that a repeated call avoids.

**Not tried.** A child process in its own user and mount namespaces could clone the mount, where the system permits those.

**Test.** `tests/regressions/access/unmount_after_directory_close_gives_ebusy.py`, which is expected to fail.
