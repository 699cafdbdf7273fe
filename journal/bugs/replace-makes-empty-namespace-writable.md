# A replacement made a read-only copy writable in a namespace without a process

**Who found it.** Independent testing of the fixes for recovery. Version 1.1 has it too.

**How it showed.** A mount namespace had the mount as `ro`, and only a descriptor kept it. After `mount --replace`, a program that entered it could write.

**Cause.** [The earlier fix](replace-makes-read-only-sandbox-writable.md) read `/proc/PID/mountinfo` of one process in each namespace. That misses a namespace of a descriptor, a bind mount or a single thread,
and all mounts outside that process's chroot.

**Fix.** The command finds namespaces through threads, descriptors and bind mounts, and enters each. `setns` gives it the namespace's root.

**Test.** `operations/replace_makes_empty_namespace_writable.py` and `replace_keeps_restrictions_of_any_sandbox.py` in `tests/regressions`.

**Cost.** Under a shared parent mount, each scan reads the links of all descriptors on the machine. `--replace` always needs CAP_SYS_CHROOT.

**Limit.** `/proc` shows neither another PID namespace's processes nor a descriptor in a socket's queue. `NS_MNT_GET_NEXT` would, but needs Linux 6.12.

## A sandbox that is being set up

A namespace that restricts its copy between the last scan and the unmount still lost the restriction. Linux has no call that unmounts only if no copy has changed.
Test: `operations/replace_makes_starting_sandbox_writable.py`.

| Attempt | Outcome |
|---|---|
| Scan again directly before each `umount2` (kept) | With a new sandbox every 5 ms, 32 of 141 became writable in one run, against 15 of 16 before |
| Make the new mount private, so that the unmount does not propagate | Not built. It needs no scan, but each long-running service would keep a covered copy of every later mount, so no replaced daemon would ever exit |
| Attach the new mount with all restrictions, and clear them in each known copy | Not built. No path leads to a copy before the unmount, so valid writes would fail after it |

**Superseded.** The scan of other namespaces is gone, since a replacement [no longer propagates](replace-propagates-into-sandboxes.md).
