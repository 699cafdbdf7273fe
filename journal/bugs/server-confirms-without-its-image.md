# A server confirmed changes after its image was replaced

Found by independent testing of durable pools.

**How it showed.** A backup was renamed over the image of a running server. 20 of 20 files that were confirmed 2 s later were lost, and the server stopped with status 0.

**Cause.** The check before each group compared only the name of the log with its inode.

**Fix.** It compares the image too. The plan was to fail with ESTALE, which skips the last write of the image. The error is ENOENT instead: an image that was only renamed then gets every confirmed change, whereas the next start would overwrite its log. For an unlinked image that write is merely useless.

**Cost.** One `statx` for each group.

**Test.** `tests/regressions/disks/server_confirms_without_its_image.py`, which fails without the fix.
