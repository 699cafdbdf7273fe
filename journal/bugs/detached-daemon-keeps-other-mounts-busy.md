# A daemon without a mount point used every other mount of its machine

**Who found it.** Reading the code for twins of [a false EBUSY of `umount`](io-uring-close-of-directory-keeps-mount-busy.md). Version 1.1 had it too.

**How it showed.** After a lazy unmount, the daemon cleared the `MNT_EXPIRE` mark of another daemon's mount. An `umount` of that mount in the same microseconds would give EBUSY, which was not observed.

**Cause.** To find a remaining bind mount, `find_mount_point()` called `statx` on each poolfs mount.

**Fix.** It takes the device numbers from `mountinfo`, and visits only its own mounts.

**First version.** It took the last line for each path to be the top mount. Independent testing found that a mount which was moved onto a newer one then survived SIGTERM: `operations/moved_mount_above_newer_mount_survives_sigterm`.
`list_poolfs_mounts()` made the same assumption, so `mount --replace` [refused such a mount](replace-refuses-moved-mount.md).

**Cost.** None.

**Test.** `mount/detached_daemon_keeps_other_mounts_busy`, which failed in 5 of 5 runs before the fix.
