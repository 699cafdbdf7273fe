# LMDB raised SIGBUS on two hosts

**Who found it.** A trial of LMDB with two hosts that incremented one counter strictly in turn.

**How it showed.** One of the first transactions ended its process with SIGBUS. On one host, or with 1.2 s between the transactions, all were right.

**Cause.** LMDB synchronizes through a mutex in the mapping of its lock file, and takes no file lock for a transaction. The other host had extended the data file.
A file lock refreshes the size and pages of every open file, but the mapping lock refreshed none. So the access was beyond the kernel's size, where a fault sends no request. An outdated page was possible in the same way.

**Fix.** A READ that takes a mapping lock first makes the same comparison as a lock request, and refreshes each other file that differs.

- The READ keeps its page locked, so it counts as a waiting one, and no invalidation waits for it. A readahead fails instead, and the kernel then reads the one page.
- The faulting thread can hold an inode's lock, as in a `write` from a mapping, and two faults can each need the other's file. So the READ waits at most 2 s. It then succeeds, since its error would be SIGBUS, and the other file is as outdated as it was without this fix.

**Wrong first version.** It passed the timeout to the refresh. A refresh that gives up forgets that the kernel's truncation is still pending, which can [zero appended data](write-back-zeroes-appended-records.md). Reading found that. The refreshes now run on other threads, and only the wait ends.

**Rejected.** Refreshing only the files that have had a fault. A mapping without one depends on the size too, and the kernel reports no `mmap`.

**Cost.** The first fault of a mapping takes one more round trip if the mount has another mutable file open for reading. Not timed.

**Limits.** Handing a mapping lock over saves the stores of that file only. Another mapped file has its own lock, but a host that has that one open `O_RDONLY` does not take it.

**What remains.** Writers that do not take turns [can wait for ever](../mount/kernel-limits.md#mountmutex_waiter_on_other_host_never_wakes) for that mutex.

**Test.** `mount/mapped_counter_precedes_size_of_other_file` has LMDB's pattern without the library, and gives SIGBUS without the fix. With python3-lmdb, the second transaction failed without the fix, and ten databases with six transactions each were right with it.
