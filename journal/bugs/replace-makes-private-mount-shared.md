# `mount --replace` made a private mount shared

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Below a shared parent, a private mount was shared after its replacement. Mounts below it would then reach namespaces that are created later.

**Cause.** [The fix for sandboxes](replace-propagates-into-sandboxes.md) gave the new mount its parent's propagation, as the kernel does, and ignored that of the old mount.

**Fix.** The new mount is shared, private or unbindable like the old one. A first fix handled only a shared parent, and independent testing found that a shared mount below a private parent became private.

**Test.** `tests/regressions/operations/replace_makes_private_mount_shared.py` and `replace_makes_shared_mount_private.py`.
