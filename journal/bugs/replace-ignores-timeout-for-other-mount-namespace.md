# `mount --replace` hung on a job in another mount namespace

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The command never returned, and SIGTERM then removed both mounts.

**Cause.** `MNT_EXPIRE` tests only the count of the mount itself (`do_umount()`), while an unmount also fails for a busy propagated copy. The final loop had no deadline.

**Fix.** The wait also looks in `/proc` for users of those copies, so the command fails after its timeout and changes nothing. For a program that it misses, or that starts after it, the final loop detaches the old mount after the same timeout, and a signal there keeps the new mount.

**Test.** `tests/regressions/operations/replace_ignores_timeout_for_other_mount_namespace.py`, and `operations/documented_procedures.py`.

**Rejected.** Only detaching is shorter, but puts every such job on two hosts: `getcwd` fails, and a rename gives EXDEV.

**Superseded.** The scan of other namespaces is gone, since a replacement [no longer propagates](replace-propagates-into-sandboxes.md).
