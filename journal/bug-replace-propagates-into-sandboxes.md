# A replacement gave sandboxes a writable mount

**Who found it.** Independent testing of two earlier fixes for sandboxes.

**How it showed.** Each script is in `tests/regressions/operations/`.

| Test | After `mount --replace` |
|---|---|
| `replace_unlocks_read_only_sandbox`, `replace_unlocks_read_only_subdirectory` | An unprivileged job could unmount its locked copy, and write to the mount beneath it |
| `replace_mounts_pool_in_sandbox_without_it` | A sandbox that had unmounted the pool had it again |
| `replace_makes_hidden_read_only_copy_writable`, `replace_makes_starting_sandbox_writable` | A read-only copy that was covered, or newer than the scan, was writable |
| `timed_out_replace_changes_sandbox_mounts` | A timeout left a clone in a sandbox, which kept the daemon running after `umount` |

**Cause.** The new mount and the unmount propagated to every namespace. The command scanned all processes to protect the restricted copies, and could not know them all.

**Fix.** That scan is deleted. A private, empty tmpfs goes beneath the old mount first. It is then the parent, so neither step propagates. Its own unmount, from a temporary peer namespace,
propagates everywhere, and `propagate_umount()` moves each mount on top of it down. `replace_leaves_busy_service_on_old_daemon` checks what remains.

**Cost.** Unrestricted copies stay on the old daemon too, with its options. It keeps its host record until their namespaces end, or until the mount point is unmounted.

**Rejected.** Making the real parent private, and restoring it with `MOVE_MOUNT_SET_GROUP`: that is usually `/`, other mount events would be lost meanwhile, and a crash would leave it private.
Leaving the tmpfs: it would outlast `umount`, and no later mount would reach a service.

## Limits

Both are from reading, and need a shared parent.

- A namespace that is created between the new mount and the unmount copies both mounts. Its restrictions and locks hold, but a launcher that unmounts the pool once uncovers the new mount.
- `__traverse_mounts()` steps through stacked mounts without a lock. A lookup outside RCU mode that is on the tmpfs at the instant of its removal ends in that empty directory.
