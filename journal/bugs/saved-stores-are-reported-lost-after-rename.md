# Stores that a rename had saved were reported as lost

**Who found it.** Independent testing on several kernels.

**How it showed.** A host stored into a mapping and renamed the file. Another host then wrote to that page. The first one's `msync` gave EIO, although no store had followed.

**Cause.** `rename`, `link`, `lseek` and `utimens` save a snapshot of the pages, which stayed dirty. Their later WRITE looked like [a store of the cached value](../mount/lost-stores.md).

**Fix.** After the snapshot, the daemon starts the write-back, which needs no lock of the inode, and waits for the WRITE of each page that it has saved.

**Rejected.** Exempting a WRITE that equals the snapshot: that would hide a real store of the cached value.

**Test.** `tests/regressions/access/saved_stores_are_reported_lost_after_rename.py`.

**Cost.** Those calls also wait for the write-back, for up to 2 s of counted time. After that the false error is possible again.
