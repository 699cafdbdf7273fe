# A burst of directory requests stranded another request over io_uring

**Who found it.** A stress test of concurrent directory renames, as stalls of 2 s that never occurred over `/dev/fuse`.

**How it showed.** A request that arrived while all entries of its CPU were occupied stayed in the kernel until another request ended there. If those waited for it, they ended by a timeout.

**Cause.** Only a commit [fetches a queued request](../mount/fuse-transports.md). The daemon causes one with `FUSE_NOTIFY_RETRIEVE` on the blocking request's node, and `fuse_notify_retrieve` refuses that for a directory.

**Fix.** After that refusal, a temporary thread on the same CPU calls `getxattr` on the mount point, and the queue answers that request at once.
A hidden regular file for the notification was not built: the kernel can evict its inode, and an open descriptor would make `umount` fail.

**Cost.** A thread and a round trip through the kernel whenever a directory's request makes a queue grow; not timed. The stall remains if no path leads to the mount, if no thread can be created, [beside a RELEASEDIR](io-uring-close-of-directory-keeps-mount-busy.md), or for a burst before `poolfs mount` has returned.
The first version of the test paused the daemon that early, and failed in 1 of 20 runs.

**Test.** `mount/io_uring_burst_strands_request`.
