# open used an old mode beside a local writer

**Who found it.** Independent testing of the mount.

**How it showed.** 90% of the opens gave EACCES after another host's `chmod`.

**Cause.** `fuse_permission` checks the cached mode, even if it has dropped the reply to its GETATTR.

**Fix.** The [verified refresh](../mount/cached-size.md#the-verified-refresh) covers the mode and the owner. A revocation also fails the daemon's own check in OPEN.

**Test.** `tests/regressions/mount/open_uses_stale_mode_beside_local_writer.py`.
