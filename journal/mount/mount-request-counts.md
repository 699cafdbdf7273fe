# Why the mount is slower than the first version

## Problem

The default mount on a mapped pool had 0.73 of the throughput of cbeb12d over `/dev/fuse`, and the target is 1.25.

## Counts

`perf record -e fuse:fuse_request_send -e raw_syscalls:sys_enter` ran on two mounts under `poolfs bench --sizes small`, with one operation in the mix. Objects are two directories deep, without pins.

| FUSE requests | cbeb12d | 1.3.0 |
|---|---|---|
| Miss | 3 LOOKUP | The same |
| Hit | 3 LOOKUP, OPEN, READ, SETATTR, RELEASE: 7 | Also FLUSH: 8 |
| Publish | 9 LOOKUP, CREATE, WRITE, RELEASE, RENAME: 13 | Also FLUSH: 14 |
| Eviction | 3 LOOKUP, UNLINK | The same |

Pins remove two LOOKUPs from each path. Each request is one `read` and one `writev` of the daemon at both commits, beside its polls. These were added:

| Addition | Cause | Can it go? |
|---|---|---|
| One FLUSH for each `close` | 6a41cbc3 | No. It is the only request of a `close` that [releases `fcntl` locks](fuse-interface.md#flush), and it must be chosen at `open`. An immutable file can have such locks too |
| One `statx` for each process of the machine, once a second | The scan for [mounts below a directory](submounts-keep-their-names.md) | No. It does not grow with the load, and had 1.8% of the daemon on a crowded machine. It stops if all directories are pinned |
| 0.02 to 0.07 `fcntl` calls, and up to 0.3 `mprotect` calls for a publish | Not traced; the latter is probably the growth of the node table | Too few to matter |

I had expected several added requests. FLUSH adds 11% to the requests of the default mix, and 18% with pins.

## Profile and roofline

Operations/s of two mounts in a closed loop for 2 s, alternating, on a machine with a load average of 50 to 180. The [floor](../speed/roofline-and-missed-targets.md) is a daemon that does no work, with FLUSH.

| | cbeb12d | 1.3.0 | Floor |
|---|---|---|---|
| Without pins | 27,500, 22,900, 23,000 | 19,200, 21,100, 24,000 | 33,200, 37,300, 37,200 |
| With pins | 36,100, 34,200, 34,500 | 29,000, 30,000, 29,200 | |
| With pins, over TCP | 8,300, 4,100, 10,800 | 11,200, 9,700, 10,900 | |

With pins, the ratio of 0.80 to 0.88 is what the count of requests predicts. The floor has only 1.2 to 1.6 times the rate of cbeb12d, so the target needs a daemon that does almost nothing.

The daemon spends 50% in `read`, `writev` and `poll`, and 36% in its handlers: 20% in the library, and 16% in the tables of nodes, directories and threads.
No function of the handlers has more than 1.4%, except the copy of file data. **The target is missed.** [The request loop](device-loop.md) was changed later.
The two designs that reached more were deleted: [binding the reader to its caller's CPU](../speed/mount-speed.md#why-the-binding-was-deleted) raised the p99, and [name leases](name-leases.md) gave wrong answers.

## Over TCP

With pins, each FUSE request is also one `read` and one `writev`.

| | Round trips at cbeb12d | 1.3.0 | With `--presume-lookups yes` | Reads of the caller with that option |
|---|--:|--:|--:|---|
| Miss | 1 | 1 | Not counted | |
| Hit | 5 | 4 | 4 | None |
| Publish | 7 to 8 | 6 | 3 | 8 files of `/proc`, 4 `process_vm_readv` calls and 20 `futex` calls |

A hit has 10 context switches in the daemon, one for each request and round trip. A publish has 14, or 21 with the option, whose three inspections run on another thread.
Each inspection replaces a round trip under the directory's lock, and the option is off on loopback. Keeping its results, or reading on the request's thread, would add a guess about
the caller or [a wait without a timeout](caller-inspection.md). So only [the cache of words](../servers/word-cache.md) has changed this path.

## Counts in version 1.3

Without `--allow-other`, a name is cached only if everyone may search its parent (`chmod a+x`), since a cached name skips that
check. Each other directory of a path costs one request, and a rename has two paths:

| Operation, D uncached directories deep | Requests that the program waits for |
|---|---|
| Miss | D + 1 |
| Open, read, `futimens`, close | D + 5 |
| Create, write, close, rename | 3 D + 7 |

With `--allow-other` the kernel checks permissions too, with one more request for each check. On a mapped pool that costs a build cache
about a third of its throughput, and is what keeps users apart.

Creating, writing, renaming and reading a file take no request for extended attributes. A truncation or `chown` takes one, which needs no round trip.
A kernel that knew a directory under an earlier name starts to cache its pinned name only once it has evicted that entry. During the 2 s for which `unpin` waits for a directory in use, `getcwd` can fail there.
