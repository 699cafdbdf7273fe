# Refused stores stayed in the page cache

**Who found it.** Independent testing of the mount.

**How it showed.** After a store into a mapping of a cache entry, which is immutable, `sendfile` returned the stored bytes.

**Cause.** The refused page stayed cached, and an immutable file never gets a new content version that would drop it.

**Fix.** A refused page is dropped, also if the file was immutable at its fault. An open of an immutable file drops its pages while an `O_RDWR` handle is left.

**Test.** `tests/regressions/mount/sendfile_returns_refused_stores.py`. Its first version passed without the fix on Linux 7.3 and Debian's 6.12: `fuse_splice_read` now bypasses the page cache of a direct-I/O handle. So it also checks the mapping, which did fail.

**Open.** Between a store and its write-back, the host's existing mappings share the page. The kernel reports no store.
