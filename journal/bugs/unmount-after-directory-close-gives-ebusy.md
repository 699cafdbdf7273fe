# An unmount just after closing a directory gives EBUSY

**Who found it.** Independent testing of the mount. It is a regression of [the proxy lock in an outage](cut-off-host-grants-directory-flock.md).

**How it shows.** The pool is remote, the daemon is not root, and a directory has been open for over a second. `umount` right after the `close`
failed in 14 of 20 rounds, and `fusermount3 -u` in 1 of 10.

**Cause.** The daemon opens the directory in advance, to lock it in an outage. Only root can clone the mount, so this descriptor is on the
real one. The daemon closes it at the RELEASEDIR, for which `close` does not wait.

**Attempt, undone (44dcc84).** The daemon [opened the directory only during the outage](newly-opened-directory-grants-flock-in-outage.md). The script passed,
but [two hosts held one lock](cut-off-unprivileged-daemon-grants-flock.md) if no path led to the directory. That is worse than an error that a repeated call avoids.

**Test.** `tests/regressions/access/unmount_after_directory_close_gives_ebusy.py`.

Such a daemon also has a descriptor of a directory that another host has had open at the same time, as it has in version 1.1. Independent testing got EBUSY from that in 30 of 30 unmounts: `access/unmount_after_close_of_shared_directory_gives_ebusy`.
Closing it after each time slice would not help during the other host's slices, and the next handover would then depend on a new open.

**Fix.** The descriptor is in a [private mount](../mount/private-mount.md). Both scripts pass. Without user namespaces the error remains.
