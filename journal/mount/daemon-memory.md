# The daemon's memory

## Problem

After the io_uring threads were [bounded](fuse-transports.md), 30 minutes of `random-faults` still failed
the limit of 10% growth in the second half: 43% on a mapped pool, and 23% on a memory server.

The suspects were the threads that never end, the node table and fenced incarnations. None was the cause.
Summing `/proc/PID/smaps` by kind of mapping, every 30 s for 15 minutes, showed what was:

| MiB, first to last sample | Mapped | Remote |
|---|---|---|
| Thread stacks | 0.7 to 0.9 | 1.3 to 1.6 |
| Payload buffers | No trend, but anywhere from 0.8 to 3.3 | No trend |
| malloc heaps | 1.3 to 2.7 | 3.3 to 21.6 |

## Payload buffers

The mapped daemon hardly grew. A buffer kept its largest payload until it was idle for a second, so the total
followed the sizes of the latest objects, and moved by 40% of the daemon. Dropping every page also made the
next request fault them in again.

| Option | Outcome |
|---|---|
| Release sooner | Not built: more page faults in the main job |
| Never release | Not built: 1 MiB for each of three threads per CPU, reached over hours |
| One budget of 8 MiB for the mount (chosen) | Reached in one to four minutes. Only the excess is released, from the largest idle buffers |

This makes the daemon about 6 MiB larger, and a limit in percent easier. Without its buffers, the mapped
daemon grew by 0.3 MiB in the second half, or 7%. The speed is the same within noise (8 mapped mounts, three
alternating rounds: 53,900–56,600 operations/s before and 52,800–59,600 after if pinned, 39,900–44,400 and
43,400–46,100 if not).

## Hints

A remote host's three hash maps were bounded by entries, with up to a block in each, and a quiet host was
still filling them after 15 minutes. They are now circular logs with a fixed index, 8.5 MiB in all. An
operation of `poolfs bench --sizes small` takes 8.22–8.29 batches before, and 8.22–8.27 after.

Each attachment also had its own hints, so a fenced incarnation kept them for good. No run showed that, and
they are shared now. It also kept its workers, with their buffers and sockets, since another thread might be
about to borrow one. A reference count would add two atomic operations on a shared line to every operation.
Instead all incarnations share the workers' locks, and a thread loads the incarnation after taking one. An
incarnation is destroyed once each lock has been seen free.

## Frame buffers

With those two changes the mapped run passed with 3.1%, and the remote run failed with 10.7%. Its heaps had
grown in steps of up to 1.4 MiB. The wrong guess, half way through, was that four arenas would soon have
seen their largest frame. But small allocations land in a freed megabyte, and the next large frame extends
the arena again. Logging each allocation above 128 KiB showed that nearly all were frame buffers.

| 8 remote mounts, pinned, three alternating rounds | Operations/s | Publish p99 at 4,000/s, ms | Heaps after 30 minutes, MiB |
|---|---|---|---|
| Allocate for each frame | 6,450–6,830 | 3.8–5.4 | 10.7 |
| The same with `MALLOC_MMAP_THRESHOLD_=131072` | 5,510–6,160 | 8.8–11.1 | Not run |
| Reuse up to 8 large buffers (chosen) | 6,180–6,930 | 3.8–4.7 | 3.9 |

Both runs then passed with 2.6%, and a second pair with 3.6% and 2.9%.
What still grows is the threads of a remote host, by 14 to 18 in 30 minutes,
as each CPU meets a new peak of concurrent requests.

In both passing pairs (the second at commit 70bc4b8), the mapped survivors' maximum latency was about 3 s on
overloaded CPUs, against 0.4 s in the two runs before them. The likely cause is
[the change to `SCHED_IDLE`](fuse-scheduling.md#a-stall-of-seconds), which came in between.

## Nodes before Linux 6.18

Without `FUSE_NOTIFY_PRUNE`, the kernel keeps each unused entry until its memory is short, and the daemon keeps 700 bytes for it.

| Option | Outcome |
|---|---|
| `FUSE_NOTIFY_INVAL_ENTRY` for idle files | Not built. It needs each file's name, takes the parent's lock, and also hits entries in use: it would detach a mount on the file |
| Drop only the daemon's node | Not built. The node bounds the size and pages that the kernel still has, so every new node would have to assume the worst |
| Reconfigure the superblock without a change (chosen) | The kernel then drops exactly the unused entries, as under memory pressure. That needs root, and includes sealed subtrees, so it waits for 65,536 idle nodes |

In a Linux 6.1 guest, while one program opened distinct files with `O_PATH`:

| Files | 20,000 | 40,000 | 60,000 | 80,000 | 160,000 | 240,000 |
|---|---|---|---|---|---|---|
| The daemon's `RssAnon`, kB | 22,412 | 36,268 | 50,248 | 62,116 | 65,268 | 61,588 |

## Bounds in version 1.3

| The daemon's private memory | Size |
|---|---|
| io_uring buffers | 8 MiB in all, and up to 1 MiB for each thread that had a request in the last second |
| The metadata cache, for a memory server only | At most 10.8 MiB, allocated when mounting |
| Network buffers, for a memory server only | About 1 MiB for each large read or write in progress; up to 8 are kept |
| The content cache of immutable files below 1 MiB, for a memory server only | At most `--content-cache` (512 MiB), allocated as it fills |
| Files that the kernel knows | About 700 bytes each, for those in use and about 12,000 others |
| Pages of writable mappings | Copies of up to 256 MiB in all, or 1 MiB per file if that is more. About 100 bytes for each page that has been used, until its mapping ends. Up to 1 MiB for each thread that has read into one |

Before Linux 6.18, the daemon lets about 80,000 unused files accumulate, and then has the kernel forget all of them, as well as the cached parts of sealed subtrees
that are not in use. That needs root. Another user's daemon keeps each file until the kernel's memory is short.
