# A waiting fault blocked `open` and all lock requests

**Who found it.** Independent testing of the [handover of the mapping lock](bug-fault-raises-sigbus-beside-slow-host.md).

**How it showed.** A fault waited for a [paused holder](bug-paused-holder-blocks-page-fault.md), and a third host changed the file's size. On the fault's host, `open` of that file and
lock requests on every file waited until the holder resumed.

**Cause.** The waiting READ keeps its page locked, and two steps of the daemon waited for that page:

1. The kernel applies each size in a reply with `truncate_pagecache`, even a larger one. A lock request first refreshes the size of every open file that may be mapped.
2. An invalidation locks each page of its range, and one thread ran those of all files.

**Fix.**

- A file that may get such a READ grows by `FUSE_NOTIFY_STORE` of its last byte, which truncates nothing. The byte's address is unreadable, so `fuse_notify_store` sets the size and then fails without changing a page.
- While a READ waits, the kernel's size may be too large: the file does not shrink, and if the waiting page is the last one, the size ends in the next page. `stat` and `read` do not use that size.
  `lseek` to the end waits for the exact one, and so does the reply to a short READ, since `sendfile` would return the padding.
- A local truncation waits in the daemon before it commits. The kernel would otherwise wait for the page after the reply, and then zero what another host has appended meanwhile.
- An invalidation omits the waiting pages, whose content is read later. If a READ begins to wait inside a running invalidation, that thread is abandoned, and another one drops the other pages.

| Option | Outcome |
|---|---|
| A notification of 0 bytes, which locks no page | The first version, and it had no effect: `fuse_write_update_attr` ignores an empty write |
| Leave the lookup blocked, since the kernel has set the size by then | Not built. After a further extension, its late truncation could zero a store |
| Skip the file in a lock request | Not built. The lock may protect it, and an access beyond the old size would raise SIGBUS |
| Give `open` a second node of the file | Not built. Lock requests would still have to refresh the first one |

**Test.** `mount/waiting_fault_blocks_open_and_locks`, `mount/waiting_fault_blocks_invalidation` and `mount/waiting_truncation_blocks_locks`.

**Cost.** One more thread, through which each invalidation passes. A temporary thread whenever another host has extended a file that is open `O_RDWR` without the mapping lock. Neither was timed.

## Limits

Only a reply can lower the size. If the READ of a page at or beyond the new end arrives between that reply and the kernel's truncation, the old behaviour remains until the holder resumes or expires.
The same holds for a local truncation that has just passed its check.

In a stress test of 40 s, two hosts stored into one page every 2 ms, a third resized the file every 10 ms, and one holder was paused for 2.5 s about 13 times. No store was lost. Lock requests and opens stalled for over 1.5 s:

| Version | Mapped pool | Memory server |
|---|---|---|
| Before the fix | 8 times in 1 run | Not run |
| A READ counts from its failed claim | 0 in 3 runs | 6 in 7 runs; the sampled stacks showed a blocked truncation |
| A READ counts from its arrival | Not run | 5 in 6 runs, at a higher load, so no gain was shown |

Shrinking only while the host has the mapping lock would close the gap. It was not built, since the offset after an append would then be wrong without a bound.
