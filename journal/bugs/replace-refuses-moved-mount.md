# A replacement refused a mount that was moved on top of a newer one

**How it showed.** After `mount --move` put the pool's mount on top of a tmpfs that was mounted later, `mount --replace` said that the path "is not a poolfs mount".

**Cause.** `list_poolfs_mounts()` took the last line for a path as the top mount. The kernel lists mounts in the order of their creation.

**Fix.** It reads `mountinfo`, and skips each mount that is the parent of another with the same path. Among the rest the last one still wins, since an earlier one is then below a covered ancestor.

**Rejected.** `statx` of the path names the top mount directly, but makes a concurrent `umount` of it fail.

**Test.** `tests/regressions/operations/replace_refuses_mount_moved_above_newer_mount.py`.
