# A closed OFD lock passed to the next descriptor

**Who found it.** Independent testing of the mount, which followed an earlier lead.

**How it showed.** A program locked bytes 0 to 99 with `F_OFD_SETLK`, closed the file, opened it again and locked bytes 100 to 199. If the RELEASE of the first descriptor was late, bytes 0 to 99 stayed locked until the second was closed.

**Cause.** The kernel's lock owner is a hash of the `struct file` address, which the next `open` reuses. The two ranges were merged under the new handle, so the release of the old handle found nothing.

**Fix.** Entries of different handles are no longer merged: see [the analysis](write-succeeds-after-merged-lock-was-broken.md).

**Test.** `tests/regressions/mount/closed_ofd_lock_is_inherited.py`.
