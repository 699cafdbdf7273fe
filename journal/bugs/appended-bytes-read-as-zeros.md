# Appended bytes read as zeros

**Who found it.** Independent testing of the mount.

**How it showed.** After `fstat`, `sendfile` returned zeros for another host's append. The first report was lost, so the script tries 64 sequences; two of them, both with `fallocate`, failed.

**Cause.** A page was read with bytes beyond the kernel's size. Linux 7.3 was observed to zero them when a local call extends the file, and the page still counted as current.

**Fix.** Such a READ makes the version of the pages unknown, as it already did for a writable mapping.

**Test.** `tests/regressions/mount/appended_bytes_read_as_zeros.py`.

**Wrong guess.** That the verified refresh covers it. Both sequences still failed, since the size was exact.
