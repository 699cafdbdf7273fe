# A waiting fault blocks `open` and all lock requests (partly open)

**Who found it.** Independent testing of the [handover of the mapping lock](fault-raises-sigbus-beside-slow-host.md).

**How it showed.** A fault waited for a [paused holder](paused-holder-blocks-page-fault.md), and a third host changed the file's size. On the fault's host, `open` of that file and
lock requests on every file waited until the holder resumed.

**Cause.** The waiting READ keeps its page locked, and two steps of the daemon waited for that page:

1. The kernel applies each size in a reply with `truncate_pagecache`, even a larger one. A lock request first refreshes the size of every open file that may be mapped.
2. An invalidation locks each page of its range, and one thread ran those of all files.

**Fix of the second.** An invalidation omits the waiting pages, whose content is read later. If a READ begins to wait inside a running invalidation, that thread is abandoned, and another one drops the other pages.
That costs one more thread, through which each invalidation passes; not timed.

**Failed fix of the first.** Commit aeb4bac tried this, and was undone:

- The file grew by `FUSE_NOTIFY_STORE` of its last byte from an unreadable address, which sets the size, truncates nothing and changes no page. A notification of 0 bytes had no effect: `fuse_write_update_attr` ignores an empty write.
- That notification locks the last page. So if that was the waiting one, the size ended in the next page. Nor did the file shrink while a READ waited.
- `lseek` to the end and the reply to a short READ waited for the exact size, and a local truncation waited for the READ.

With a pause of the holder every 3 s and a resize every 10 ms, stalls fell from 8 in one run to 0 in three on a mapped pool. On a memory server about one in each run remained.

**Wrong guess.** That a size which is too large is harmless. Independent testing found worse bugs than the stall:

| Bug | Test |
|---|---|
| The kernel takes the position after an append from its size, so the next `write` landed 3,977 bytes too far | `mount/append_beside_waiting_fault_misplaces_write` |
| The kernel drops the exact size during a truncation, so the READ and an `open` with `O_TRUNC` waited for each other. Another change of `O_TRUNC` had already hidden this | `mount/truncating_open_deadlocks_waiting_fault` |
| Likewise with `fallocate`, for 60 s | `mount/fallocate_beside_waiting_fault` |

| Other option | Objection |
|---|---|
| Leave the lookup blocked, since the kernel has set the size by then | After a further extension, its late truncation could zero a store |
| Skip the file in a lock request | The lock may protect it, and an access beyond the old size would raise SIGBUS |
| Skip it only for a process that does not have it open | Any lock on the mount makes the size current, also for other processes. That would replace a wait by a false end of the file |
| Give `open` a second node of the file | Lock requests would still have to refresh the first one |

**Fix of the first, for a file that grows.** `fuse_notify_store` sets the size before it locks the page. So the notification has the exact size, and its thread is left waiting,
while lookups whose replies the kernel drops show when the size has arrived. Unlike a blocked lookup, it changes nothing when it goes on. The kernel never gets a size that the file did not have.

- The kernel applies the notification even during a truncation or `fallocate`. So it is sent only while a request that holds the inode's lock waits in the daemon: the refresh's own `removexattr`, an `lseek`, or a truncation.
- A local truncation that shortens the file waits for the READ before it changes the pool. After its reply, it would wait in the kernel, and then zero what had been appended since. The same wait for an extension [was undone](truncation-beside-waiting-store-gives-eio.md).
- The waiting thread [keeps the superblock alive](unmount-waits-for-paused-host.md).
- The READ waits for nothing new, so the deadlocks of the first attempt cannot form.

**Cost.** Each size within the waiting page keeps a thread until the READ ends, and a mount has at most 4,096 of them, one for each size within a page. With the first limit of 256, the 257th append blocked the lock requests.
That did not recur on a build of Linux 7.3 whose lookups [do not wait for a larger size](lookup-beside-first-fault-zeroes-appended-data.md), so only the number of waiting threads showed the effect of the new limit there. A shortening truncation beside a waiting fault takes effect after the wait instead of before.
On a mapped pool SIGKILL does not end that wait, as it did not end the one in the kernel. With 100 notifications and a truncation waiting, SIGTERM and SIGKILL both ended the daemon, on both transports.

**Measured.** Two hosts stored into one mapping for 35 s while a third appended under `flock`, beside `stat`, `lseek`, `chmod` and `fallocate`, and in some runs pauses and truncations. Five runs each, on both
backends and transports, checked the size and the append position under each lock, and samples of the mapped content. Neither version gave a wrong one. A process of a faulting host took 1,374 to 1,898 locks with the fix, and 737 to 1,185 without.
With pauses, the longest wait for the lock was still about one pause; its holder's own loads waited too.

**Open.** The refresh still waits for the READ in these cases:

| Case | Reason |
|---|---|
| The file shrinks into or below the waiting page | Only `truncate_pagecache` or a short READ of the new last page lowers the size |
| A local `write`, extending truncation or extending `fallocate` waits for that page | It holds the inode's lock |
| The READ arrives while a lookup with a new size is on its way, or 4,096 notifications wait | That lookup blocks, and its late truncation forbids a larger size |

**Test.** In `mount/`: `waiting_fault_blocks_invalidation`, `append_beside_waiting_fault_blocks_calls`, `many_appends_beside_waiting_fault_block_locks` and `waiting_truncation_blocks_locks`. `waiting_fault_blocks_open_and_locks`, which shrinks the file, is an expected failure.
Independent testing under faults also saw the case of `fallocate`.
