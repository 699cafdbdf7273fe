# A remount from another mount namespace left HTTP writable

**Who found it.** Independent testing of permissions and guards.

**How it showed.** After `mount -o remount,ro` in a unit with `PrivateTmp=yes`, the mount gave EROFS, but PUT got 201 and DELETE 204.

**Cause.** The daemon read its mount table only after `POLLPRI`. The kernel raises that only in the namespace of the caller, although the superblock's flag changes in all.

**Fix.** The shortcut is deleted. Each STATFS and each housekeeping tick reads `/proc/self/mountinfo`.

**Test.** `tests/regressions/access/remount_in_other_namespace_leaves_http_writable.py`.

`remount,bind,ro` changes one mount point and not the file system, so it still leaves the listener writable, like any other bind mount.
