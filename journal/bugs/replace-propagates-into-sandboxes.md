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

### A namespace that is created during the switch has both mounts

Its restrictions and locks hold, but a launcher that unmounts the pool once uncovers the new mount. This needs no shared parent.

To show it without a race, a stand-in for `systemd-notify`, which the command runs between its two steps, called `unshare --mount`. The copy had two mounts of the pool.
After one `umount` the pool's file was still listed. After repeating `umount` until it failed, the directory was empty.

**No order of mount calls avoids it.** `unshare` copies the whole tree under `namespace_sem`, at any instant between two calls. No call both attaches one mount and detaches another: `pivot_root` only
exchanges two that stay attached. So the mount point passes through a state with both mounts, or one with neither. A namespace that has made its copy private then receives no later event.

| Attempt | Outcome |
|---|---|
| Make the new mount unbindable until the old one is gone | Run on Linux 7.3 with a tmpfs: `unshare` copies an unbindable mount too |
| Unmount first, and hold lookups in an autofs trigger until the new mount is attached | Not built. A private copy from that interval has no pool at all, so a job that needs the pool fails |
| Attach the new mount read-only, and clear that flag afterwards | Not built. Writes get EROFS between the unmount and that call, and the uncovered copy is still readable |
| Enter each new namespace afterwards, and unmount the copy | Not built. The job may have used it by then |

The manual tells a launcher to repeat `umount`, or to cover the mount point.

### A lookup may end in the tmpfs

This is from reading, and needs a shared parent. Four C programs looked up the mount point through `/proc/self/cwd`, which leaves RCU mode, during 163 replacements, and three others during 162.
None reached the tmpfs. An unmount without `MNT_DETACH` should fail with EBUSY while a lookup is on the tmpfs, and could be repeated. That was not built, since no test would fail without it.

`__traverse_mounts()` steps through stacked mounts without a lock. A lookup outside RCU mode that is on the tmpfs at the instant of its removal ends in that empty directory.
