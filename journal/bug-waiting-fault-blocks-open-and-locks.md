# A waiting fault blocks `open` and all lock requests (open)

**Who found it.** Independent testing of the [handover of the mapping lock](bug-fault-raises-sigbus-beside-slow-host.md).

**How it showed.** A fault waited for a [paused holder](bug-paused-holder-blocks-page-fault.md), and a third host changed the file's size. On the fault's host, `open` of that file and
lock requests on every file waited until the holder resumed.

**Cause.** The waiting READ keeps its page locked, and two steps of the daemon waited for that page:

1. The kernel applies each size in a reply with `truncate_pagecache`, even a larger one. A lock request first refreshes the size of every open file that may be mapped.
2. An invalidation locks each page of its range, and one thread ran those of all files.

**Fix of the second.** An invalidation omits the waiting pages, whose content is read later. If a READ begins to wait inside a running invalidation, that thread is abandoned, and another one drops the other pages.
That costs one more thread, through which each invalidation passes; not timed.

**The first is open.** Commit aeb4bac tried this, and was undone:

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
| Give `open` a second node of the file | Lock requests would still have to refresh the first one |

**Test.** `mount/waiting_fault_blocks_invalidation`. `mount/waiting_fault_blocks_open_and_locks` and `mount/waiting_truncation_blocks_locks` are expected failures.
