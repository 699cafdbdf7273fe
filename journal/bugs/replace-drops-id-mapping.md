# A replacement removed the ID mapping of a mount

**How it showed.** `mount --replace` on an id-mapped mount was listed as never run. The first run succeeded, and the owner of the root directory changed from 100000 to 0. Programs would have created files with unmapped owners.

**Cause.** The new mount takes over `ro`, `noexec` and `nosymfollow`, and no ID mapping.

**Fix.** The command refuses such a mount point before it changes anything. Replacing the plain mount leaves the id-mapped one on the old daemon, like any bind mount.

**Rejected.** Copying the mapping: `mount_setattr` needs the user namespace, and no call returns that of a mount.

**Test.** `tests/regressions/operations/replace_drops_id_mapping.py`.
