# A new owner cannot set the times at once (open)

**Who found it.** Independent testing of the documented limits.

**How it showed.** With `--allow-other`, `futimens` through an earlier descriptor gives EPERM after another host's `chown`.

**Cause.** `fuse_do_setattr` calls `setattr_prepare` on the cached owner before any request.

**Fix.** None. The kernel skips that check only without `default_permissions`, and then [any user can open any FIFO](../mount/fuse-permissions.md).

In Linux 6.12.124, the only earlier call into the file system is `inode_permission` in `may_setattr`, for `ATTR_TOUCH` alone, so not for explicit times.
`setattr_prepare` ignores the attributes' timeout and their invalidation. Only a reply changes the owner, so the other host's `chown` would have to
wait for this daemon, however long that is paused.

**Test.** `tests/regressions/limits/new_owner_cannot_set_times.py`.
