# A permitted `link` into the mount's root failed

**Who found it.** Independent testing of the mount's fixes, before any release had the bug.

**How it showed.** With `--allow-other`, after another host's `chmod`, a user's `link` of that file into the root gave EPERM after 2 s.

**Cause.** The permission check of `link` holds the target directory's lock. Its refresh looks up the hidden directory in the root, which
needs that lock unless the entry is cached. The refresh timed out with ESTALE, which `may_linkat` reports as EPERM.

**Fix.** After that timeout, the reply to the GETATTR gives the kernel the permissions, as it does when no path leads to the mount.

**Test.** `tests/regressions/mount/link_into_root_gives_estale.py`.

**Cost.** Such a `link` still takes 2 s. The kernel can drop the reply if another call on the file overlaps it.
