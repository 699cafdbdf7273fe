# Each preempted reply added a thread

**How it showed.** `LockTest.RepeatedWaitsAddNoThreads/mmap_dev` failed in 24 of 30 runs at a load average of 64, with version 1.2.0. It makes 500 consecutive `flock` calls, and permits 24 new threads.

**Reproduction.** Load alone did not cause it: 16 of 16 runs of that code on all CPUs passed at a load average near 190. It needs the daemon on its caller's CPU. With both on one CPU, 4 of 40 runs failed,
and 2,000 calls added up to 189 threads, all named `fuse-device`.

**Cause.** The daemon was stopped as soon as it had 13 new threads. In three of four such snapshots, 15 of its 19 or so device threads were in `writev`. A reply wakes the caller, which preempts the replying thread.
The next `flock` can block, so its reader requests another reader. No thread stands by, since all are runnable inside their reply, so one is created. The scheduler runs that new thread before the preempted ones, and its reply is preempted too.
The limit of the test assumed that a thread is free once its request has been answered. The threads end after 10 s, so the cost was memory and one thread creation for each call.

| Option | Assessment |
|---|---|
| A limit on all threads | Requests that wait for each other could deadlock |
| Create no thread while any is replying | Not built. A busy remote host nearly always has such a thread, so its concurrency would grow slowly |
| Create no thread while four are replying | Chosen. It costs two atomic operations for each reply |

A replying thread becomes a reader next, so the queue is still served. Replies to READ and WRITE are not counted: the kernel completes an asynchronous transfer inside that `writev`, which can lock a page.
Threads can therefore still accumulate in those replies.

| On one CPU, at a load average near 200 | Before | After |
|---|---|---|
| Failures of the test in 40 runs | 4 | 0 |
| New threads after 2,000 calls, 8 alternating runs | 0, 0, 1, 1, 1, 26, 28, 66 | 0, 0, 0, 0, 0, 1, 3, 4 |

The effect on throughput was not measured.
