# Lock waiters

## Problem

Each waiter was a FUSE thread that tried to set its lock every 0.1 to 26 ms. A holder that unlocked and locked again
nearly always won, 2,000 waiters took 2,000 threads and more than a core, and under a thread limit the waiters
occupied every thread, so that nobody read the unlock.

## Order

The lock records now also hold queue entries. The options, of which only the last was built:

| option | why not |
|---|---|
| The releasing host gives the lock to the first waiter | A paused waiter would hold it for its whole lease, which breaks P3 |
| Strict order | `flock -s f make`, whose recipes take the same shared lock, deadlocks behind an exclusive waiter. Linux does not |
| One entry for each waiter | Each change rewrites all records: 94 KiB for 2,000 waiters, and they would use up the 2,688 locks of a file |
| Remove an entry that misses its turn | A waiter that is paused while a shared holder blocks it would cost every later reader a timeout, or a live one its position |
| One entry for each host, type and range, marked when it is overtaken | |

An entry excludes nobody, so safety does not depend on it, and it can be dropped when space is short. Shared holders
that overlap cannot be told from a holder that depends on the delayed request, except that the former replace each other.
Only then does an entry's timeout double.

Hosts that want the `flock` of a directory use the same queue. That replaced the record lock by which they asked for a turn.

## Waiting without a thread

Over `/dev/fuse`, any thread can write the reply. Over io_uring, a request keeps its ring entry until the reply, and
`fs/fuse/dev_uring.c` has no command that removes an entry: a commit also fetches, into the committing thread, and the
entry that was committed last is filled first. So after 2,000 waits there are 2,000 entries, and the traffic goes to them.

| option | why not |
|---|---|
| Several entries for each thread | A request that blocks would block the thread's other entries, and perhaps the request that it waits for |
| One ring for each CPU, with a leader and followers | Every request of a remote host blocks, and would pay for a thread switch |
| Close the ring of a surplus entry | The kernel fails a request that it has just assigned to the entry |
| One relay thread for all entries without a thread | Built. An entry gets a thread again after 16 relayed requests, so the fast path is as before |

## No thread can be created

Each transport keeps four threads for requests that block. Those can still all wait for further requests to the same
mount, as after taking a lock on a file that has grown. The first idea was to give the last thread a stopped token from
`prepare_wait`. That would have lost data, since the write-back of a mapping uses the same token. All such waits pass through
`IsolatedThread::run_task`, which now fails after a second without a free thread.

## Figures

Two mounts of one pool, `flock` from threads of one process, on a machine with 32 cores and a load average of about 60.
One run of each, before and after in turn.

| before → after | mapped, io_uring | mapped, `/dev/fuse` | TCP, io_uring | TCP, `/dev/fuse` |
|---|---|---|---|---|
| 4 threads hold for 50 ms: most overtakes in 2 s | 41 → 3 | 42 → 3 | 42 → 3 | 41 → 3 |
| longest wait, ms | 2,136 → 204 | 2,142 → 163 | 2,152 → 226 | 2,162 → 220 |
| 8 threads hold for no time: most overtakes | 5,051 → 19 | 2,610 → 9 | 2,707 → 9 | 1,513 → 9 |
| locks per second | 26,919 → 3,355 | 11,704 → 4,188 | 4,118 → 1,623 | 3,319 → 1,818 |
| 2,000 waiters: % of a core | 81 → 1 | 128 → 1 | no end in 60 s → 2 | 508 → 2 |
| the daemon's threads | 2,078 → 36 | 2,014 → 33 | → 57 | 2,014 → 141 |
| lookup of a missing name before and after those waits, new code, µs | 12.7, 11.2 | 21.2, 23.2 | 97.5, 83.0 | 122.7, 116.5 |

Order costs a lock that is held for no time a factor of 2 to 8: each grant now goes to another host, which has to poll for it.
2,000 waiters on 2,000 files take 14% of a core over TCP. The 141 threads are from the arrival of the requests, and end after 10 s.
