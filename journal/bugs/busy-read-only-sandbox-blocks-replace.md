# A program in a read-only sandbox made a replacement fail

**Who found it.** Independent testing of the fixes for recovery.

**How it showed.** A process had its working directory in a sandbox's read-only copy of the mount, and `mount --replace` failed with EBUSY after `--replace-timeout`. Version 1.1 was still waiting after 45 s with a timeout of 5 s.

**Cause.** An unmount removes the lowest mount on the directory in each namespace, and fails if that is in use (`propagate_mount_busy`). The clone that [keeps the restrictions](replace-makes-read-only-sandbox-writable.md) was on top of the copy.

**Fix.** The clone goes beneath the copy. The unmount removes the clone, and the program keeps the mount that it had.

**Test.** `operations/busy_read_only_sandbox_blocks_replace.py` and `replace_keeps_restrictions_of_any_sandbox.py` in `tests/regressions`.

**What did not work.** Only skipping restricted copies in the search for users. The command then succeeded after the whole timeout, by detaching the busy mount from all its users.

**Limit.** The clone still goes on top, once the copy is unused, in two cases. Beneath the copy in a peer of the host's mount, it would propagate to the host. And `can_move_mount_beneath` of Linux 6.x refuses a copy that a user namespace has locked.

**Superseded.** The scan of other namespaces is gone, since a replacement [no longer propagates](replace-propagates-into-sandboxes.md).
