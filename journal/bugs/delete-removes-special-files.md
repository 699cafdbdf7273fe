# DELETE removed what GET does not show

**Who found it.** Independent testing of the cache interfaces.

**How it showed.** DELETE removed a symbolic link and a FIFO, even with `If-Match: *`.

**Cause.** It looked up the directory, and then unlinked whatever had the name. By reading, it could also remove a file of a directory that had left the tree in between.

**Fix.** `unlink_entry()` resolves the path, checks the type and removes the name in one transaction, with [path guards](publish-commits-into-renamed-directory.md).

**Test.** `tests/regressions/cache/delete_removes_special_files.py`.
