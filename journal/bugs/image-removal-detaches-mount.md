# The removal of an image detached a mount, or made `mount` fail

**Who found it.** Independent testing of images. It was in no release.

**How it showed.** A working directory kept a retiring image attached, while jobs mounted and unmounted a tmpfs inside it. In 4 of 5 runs, a tmpfs was detached.
In a bind mount of a retiring image with `--idle 3s`, 23 or 24 of 80 mounts gave ENOENT.

**Cause.** In each idle period, the daemon scanned the mount tables and then invalidated the image's name. The invalidation detaches every mount below the name,
and a mount on a cached path sends no request, so nothing excluded one between the two steps. The name then stayed unhashed for a second, until the daemon had looked it up again.

| Option | Outcome |
|---|---|
| Count bind mounts as uses | Only reasoned. It removes the ENOENT there, but not the race, and no mount table shows a working directory |
| `FUSE_EXPIRE_ONLY` | Only reasoned. The kernel keeps the entries, so no FORGET arrives, and a relative path never passes the expired name |
| Invalidate the names from the leaves upwards | Only reasoned. Each invalidation has the same race for a mount on that name |
| `FUSE_NOTIFY_PRUNE` for each node of the image (chosen from Linux 6.18 on) | It calls `d_prune_aliases()`, which skips each entry that is in use. So it needs neither the scan nor the lookup |
| A reconfiguration of the superblock (chosen for older kernels) | It drops only unused entries too, but those of the whole mount, and needs root |

**Absent names.** A negative entry keeps its parent, and has no node to prune. So the daemon records the names that it has reported absent in an image, and invalidates them first.
An image is immutable, so such a name cannot have a mount. The kernel does not report that it has dropped a negative entry, so the daemon also invalidates them once an image has 2²⁰.

**Cost.** After 1.1 million absent names in one image, the daemon had 95 MB of anonymous memory, and the removal took 15 s at a load average of 130. With a few names, it took 0.5 to 1 s.
The script that had found the race made 29,253 mounts in 90 s, and none was detached.

**Test.** `tests/regressions/operations/retiring_image_keeps_entries_in_use.py`, which CI also runs on Linux 6.1.

## A daemon that is not root, before Linux 6.18

Such a daemon has neither mechanism, and at first kept the invalidation of the name. In a guest with Linux 6.1, a job that kept mounting a tmpfs in its working directory got ENOENT within 7 s.
The other options were only reasoned:

| Option | Outcome |
|---|---|
| Scan the mount tables again after the invalidation | It reports the loss, and does not prevent it |
| Expire the name first, and hold the lookups during the scan | A mount on a relative path sends no request |
| Move the image's root below a hidden directory by a lookup, and remove that directory | The removal drops only unused entries. But until the root is moved back, `getcwd` gives an internal name and `mount` gives ENOENT |
| Make the kernel mark each entry as not to be cached, by a change of `FUSE_ATTR_DAX` | It relies on a side effect of a build option, and needs a walk of the whole image through the kernel |
| Never invalidate the name (chosen) | No answer depends on timing, and the invalidation and its repair are deleted |

**Cost.** On those kernels, the removal of an image that such a daemon has used waits for an unmount, for memory pressure or for `vm.drop_caches`. The daemon logs that remedy.

**Test.** `tests/regressions/access/unprivileged_daemon_keeps_retiring_image.py`. On those kernels only the wait is an expected failure, so a disturbed job fails the test.
