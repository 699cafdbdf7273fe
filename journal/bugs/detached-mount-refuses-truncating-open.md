# A detached mount refused a truncating open

**Who found it.** Independent testing of truncations.

**How it showed.** A daemon that is not root was unmounted lazily, and another host appended to an open file. Each `> /dev/stdout` on that file then gave ESTALE.

**Cause.** An OPEN without a lookup fails if it cannot give the kernel the file's size. A truncating one was exempt, but the OPEN [no longer has that flag](append-beside-truncating-open-overwrites-data.md).

**Fix.** An open with `O_WRONLY` succeeds without the size, since the daemon places its appends.

**Cost.** Such an open leaves the old size to the file's other descriptors.

**Second fix.** `O_RDWR | O_TRUNC` still failed. Its OPEN equals that of `O_RDWR`, whose mappings would miss the new bytes. So before it fails, the daemon reads the flags of the
thread's `open` or `openat` from `/proc`. With `O_TRUNC` the OPEN succeeds: the reply to the following SETATTR sets the size, and if that fails, so does the call.

**Limit.** That does not cover `openat2`, io_uring, a 32-bit program, or a process that the daemon may not trace. The [refresh through a descriptor](detached-mount-refuses-locks.md) covers most of those.

**Test.** In `tests/regressions/access/`: `detached_mount_refuses_truncating_open.py` and `detached_mount_refuses_read_write_truncating_open.py`.
