# Over io_uring, `umount` gave EBUSY just after the `close` of a directory

**Who found it.** CI, whose `UnmountSucceedsAfterADirectoryWasOpenOnTwoHosts/tcp_uring` failed in two of three runs under AddressSanitizer. Version 1.1 did not have it.

**How it showed.** A program closed a directory, and its `umount` gave EBUSY although the daemon was root. A release build on two cores failed in 1 of 36 runs with a mapped pool.

**Cause.** When a request on a directory makes a queue grow, the daemon [calls `getxattr` on its mount point](io-uring-burst-strands-request.md), and holds the mount meanwhile.
The caller of any other request holds it too, but `close` does not wait for its RELEASEDIR.

**Wrong guesses.** The first failure was blamed on the machine's load, and the second on the descriptors of the directory locks. 400 repeats over `/dev/fuse` passed, since that transport has no queues.

**Fix.** A RELEASEDIR causes no such call. A new mount from the device's descriptor was rejected: its creation waits for a running `sync` while it holds that descriptor, so SIGKILL could not abort the connection.

**The fix's own bug.** A request that arrives just before a RELEASEDIR makes its queue grow now waits for that one's end. This was judged rare and harmless. Independent testing showed that the RELEASEDIR can wait for that very request,
through the daemon's own thread, so that calls stalled for 2 s and an `open` gave ETIMEDOUT. A RELEASEDIR now leaves a directory that has a descriptor, or is in use by another thread, to the polling thread.

**Attempt, undone.** The next round of testing found that this keeps a closed directory's lock for up to 133 ms. Remote hosts then waited in the RELEASEDIR again, since their queues start with three entries.
The round after that filled those by closing 40 directories, and `open` gave ETIMEDOUT. That is worse, because `close` never waited for the release.

**Cost.** Such a directory was released after the next poll of all open ones, [until that needed no thread of the daemon](closed-directory-stays-locked.md).

**Test.** `mount/io_uring_close_of_directory_keeps_mount_busy` uses `MNT_EXPIRE`, which shows any use of the mount without a race. It failed in 5 of 5 runs before the fix. It has a mapped pool, so only the original test covers a remote host's queues.
`operations/io_uring_close_of_directory_strands_request` and `mount/io_uring_close_of_many_directories_fails_open` have the stall.

**An unexplained failure.** That script failed once in CI, at a load average of 180 on 32 cores, and then passed 72 of 72 repeats, as did version 1.3.0.
A guess from the code: `RingQueue::send_empty_request` waits only 1 s for its `getxattr`, so that of an earlier request can follow the `close`. The script is unchanged, since a concurrent `umount` would then get EBUSY.
