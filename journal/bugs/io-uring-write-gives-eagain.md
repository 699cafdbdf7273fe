# An io_uring write at an outdated size gave EAGAIN

**Who found it.** A reading of the journal and the documents.

**How it showed.** The first write at the cached size failed after another host had extended the file.

**Cause.** `fuse_write_flags` does not send `RWF_APPEND`, and a worker has no system call to read. The absence of an appending submission proves nothing, since its entry may have been reused.

**Fix.** A submission with the request's file and bytes, and its offset unless it appends, is taken for its source, if no submission of the other kind can be.
EAGAIN remains if the entry was reused, if both kinds are in the rings, or if the write has several parts. The answer is wrong only if a pending write's entry is replaced by the other kind of write of the same bytes.

**Test.** `tests/regressions/mount/io_uring_write_gives_eagain.py`.
