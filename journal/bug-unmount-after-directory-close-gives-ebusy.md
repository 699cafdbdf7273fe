# An unmount just after closing a directory gave EBUSY

**Who found it.** Independent testing of the mount. It was a regression of [the proxy lock in an outage](bug-cut-off-host-grants-directory-flock.md).

**How it showed.** The pool is remote, the daemon is not root, and a directory has been open for over a second. `umount` right after the `close`
failed in 14 of 20 rounds, and `fusermount3 -u` in 1 of 10.

**Cause.** The daemon opened the directory in advance, to lock it in an outage. Only root can clone the mount, so this descriptor was on the
real one. The daemon closed it at the RELEASEDIR, for which `close` does not wait.

**Fix.** It [opens the directory during the outage](bug-newly-opened-directory-grants-flock-in-outage.md) instead.

**Test.** `tests/regressions/access/unmount_after_directory_close_gives_ebusy.py`.

**What remains,** by reading. Such a daemon still has a descriptor of a directory that another host has had open at the same time, as it has in version 1.1.
Closing it after each time slice would not help during the other host's slices, and the next handover would then depend on a new open.
