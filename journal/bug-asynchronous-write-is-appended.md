# A positioned AIO write was appended

**Who found it.** Independent testing of the mount.

**How it showed.** A write at a former end of the file succeeded, and its bytes were at the true end.

**Cause.** The kernel does not wait for an asynchronous write within its size. The daemon read the thread's current system call, which was a later append.

**Fix.** If the write may be within the kernel's size, a call counts only if it has the same file and the same bytes. The same holds for each control block of `io_submit`.

**Test.** `tests/regressions/mount/asynchronous_write_is_appended.py`.

**Limit.** A later append to the same file that has the same bytes, or more than 256 pages, still matches. The descriptor alone would not have been enough: the script also appends to the same file.
