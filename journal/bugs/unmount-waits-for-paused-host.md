# `umount` and SIGTERM wait for a paused host

**Who found it.** Independent testing under faults, before the release of e921b1d, which caused it.

**How it showed.** A fault waited for a paused host, another host appended, and the faulting process was killed. `umount` then blocked uninterruptibly in 5 of 5 runs, and SIGTERM did not end the daemon in 9 of 13, until the paused host resumed.

**Cause.** The [notification that raises the size](waiting-fault-blocks-open-and-locks.md) waits for the page of the READ, and holds the kernel's `killsb` lock meanwhile. The last unmount takes that lock before it aborts the READ.

**Fix.** The notification's thread keeps a descriptor on the mount, so no other thread's unmount is the last one. Root's daemon opens it in a detached copy of the mount.

**Cost.** After `umount`, root's daemon runs until the READ ends, or until a signal. If the daemon is not root, `umount` gives EBUSY for that time, as it did before e921b1d. Each notification copies the mount; not timed.

**Test.** `mount/unmount_waits_for_paused_host`, and its `--variant sigterm`.

**Without root,** the descriptor was on the mount itself, so `umount` gave EBUSY meanwhile: `access/unprivileged_unmount_waits_for_paused_host`. It is now in a [private mount](../mount/private-mount.md), if the system permits user namespaces.
