# Inspecting a caller

## Problem

The daemon reads its callers where [a request is ambiguous](cached-size.md), and stores into them for [a read into a mapping](pinned-pages.md).
Each of these had a reproduction at 72d6f97.

| Fault | Cause |
|---|---|
| AIO reads beside `munmap` deadlocked the mount | 16 background READs waited for `mmap_lock`, whose holder waited for a 17th background request |
| A process that was blocked on another file system blocked a directory | The path prefetch waited for its `mmap_lock` while the kernel held the directory's lock |
| `exec` deadlocked the mount on Debian's 6.1.0-53 and 6.12.107, but not on 6.1.0-61 or 6.12.124 | The search for killed callers read `/proc/TID/stat` under the dispatcher's mutex. `exec` held `exec_update_lock` during a FLUSH, whose reply needed that mutex |
| A buffer changed after `pread` had returned | The READ of an earlier AIO call was taken for that of the `pread`. `/proc/PID/mem` also ignores the protection of private pages |
| An append overwrote data | `/proc` was of the parent PID namespace, so the thread ID named a sleeping process. Supplementary groups came from there too |

The daemon now refuses such a `/proc`. Treating every caller as unknown would have restored the silent loss of a read into a mapping.

## A timeout for a wait that only SIGKILL ends

| Option | Outcome |
|---|---|
| Read on the request's thread. After 0.25 to 0.5 s, run the request again on another, and unwind the first when it wakes | Built for the path prefetch, and passed on both transports. It needs no thread switch, but a late reply path in each transport, and threads that are abandoned at shutdown. Dropped with [the prefetch](path-prefetch.md); see `inline-inspection.patch`, which is against 72d6f97 |
| Read on a pooled thread, and stop waiting (chosen) | Two thread switches for each inspection |

The timeout counts only the time in which that thread sleeps, so neither load nor a pause of the daemon ends it. Its result is EAGAIN, or the
handling that suits either answer. A store that is still blocked must not follow the reply, so the daemon makes its source unreadable.

| Median µs, three alternating runs over io_uring | 72d6f97 | Now | 72d6f97, second series | Now, second series |
|---|---|---|---|---|
| `pread` of 4 KiB, without an inspection | 13 to 14 | 12 to 16 | 14 to 117 | 14 to 127 |
| An append after another host's | 24 to 28 | 36 to 60 | 35 to 166 | 44 to 553 |
| `pread` by a process that maps a claimed file | 26 to 29 | 77 to 102 | 29 to 148 | 58 to 331 |
| `pread` into that mapping | 76 to 165 | 134 to 296 | 73 to 368 | 146 to 1,071 |

The load average was 60 to 170 on 32 cores. Between the series, the third row lost three reads of `/proc`.

A READ starts the scan of its process's mappings, but waits for it only if its thread is in a synchronous read of the same bytes.
An asynchronous WRITE at an outdated size still needs the submitter's memory, and so has only the timeout. So does the check of a repeated offset.

## Which READ belongs to the call

No field tells a synchronous READ from an asynchronous one.

| Option | Outcome |
|---|---|
| Compare request IDs | A background request can get its ID when it leaves the queue |
| Store only for a process without an AIO context or a ring | Restores the silent loss for any process that has one, and a ring can be invisible |
| No `FUSE_ASYNC_DIO` | io_uring then [returns bytes twice](cached-size.md) |
| Make the store correct for either READ (chosen) | The first READ that covers a byte stores it, and the call cannot return without a second one, which waits and compares. `syscr` in `/proc` tells repeated calls apart |

In a stress test, one thread overlapped AIO with a `pread` into a mapping, another called `mmap`, and another host rewrote the input in a loop.
72d6f97 gave 110 wrong results in about 600 rounds. Four runs now gave none in 1,498 rounds; 324 `pread` calls and 40 AIO reads got an error, since the two READs had different data.

Those errors are gone for a call of up to 1 MiB, since all READs within it are now answered from one read of the pool. That read follows the inspection, so it lies within
the call, and after each of the thread's submissions. A longer call would need an atomic read of any size, and memory for it. Telling its READs apart
needs a change of the kernel: in Linux 6.12, `fuse_send_read` fills in the same arguments before it chooses between `fuse_async_req_send` and `fuse_simple_request`.

A kernel without `CONFIG_TASK_IO_ACCOUNTING` has no `syscr`, and its callers count as untraceable.

## A thread that is running

`task_current_syscall` refuses a runnable thread. That is either a synchronous reader that is about to sleep, or a submitter, which may poll and never sleep.

| Evidence that it is a submitter | Outcome |
|---|---|
| 20 ms of CPU time, in at least four increases | The first version. A pause of a virtual CPU is charged to its thread, so four of them and a concurrent `mmap` lost data |
| `utime` in `/proc/TID/stat` | Not built. The kernel scales it from the total CPU time, so it also grows in kernel mode |
| `PTRACE_INTERRUPT` | Not built. It gives EINTR to some calls, and conflicts with a debugger |
| A sample of a perf timer that excludes kernel mode (chosen) | A proof, since a synchronous reader cannot reach user mode before the reply |

Time now decides only when the timer starts. Where perf events are forbidden, the READ waits until the thread sleeps, and fails after 30 s of CPU time.

## Which kernels send asynchronous requests

`uname` does not show a backport of the change in Linux 6.13. Assuming it everywhere would give ESPIPE to valid io_uring programs on older kernels.
So below the FUSE version of Linux 6.14, the daemon makes one AIO read on its own mount. That first made an immediate `umount` fail with EBUSY,
because `cluster up` takes a STATFS for readiness; that request now waits for the probe. It took about 0.1 s under load, which is why newer kernels skip it.
