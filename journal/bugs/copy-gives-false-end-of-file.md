# copy_file_range gives a false end of the file (open)

**Who found it.** Independent testing of the documented limits.

**How it showed.** A descriptor that was opened earlier misses another host's append, for up to about a second.

**Cause.** `generic_copy_file_checks` shortens the length to the cached size, and `vfs_copy_file_range` returns 0 before it calls the file system. `fuse_direct_IO` does the same for an asynchronous read.

**Fix.** None exists in the daemon: no request precedes the answer. The writer would have to wait for every other host's kernel, so a paused host would block it. A size that is too large fails too, since `lseek(SEEK_END)` and mappings use the same field.

**A lease does not help** (not built). In Linux 6.12.124, `generic_copy_file_checks` calls `i_size_read` with no test of the attributes' timeout, so the
cached size cannot expire by itself. While the reader's daemon is paused, its kernel keeps answering. The writer must then wait for that daemon, or return
and let the kernel answer wrongly.

**Test.** `tests/regressions/limits/copy_gives_false_end_of_file.py`.
