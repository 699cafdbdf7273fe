# Round trips on a remote host

## Problem

On a link with a 2.6 ms round trip, nothing else matters. `tests/remote/round_trip_test.cc` counts batches at the
server, on files that another host has just created, because a host's own files have perfect hints and hide the
cost. Three operations missed their limits, and a touch cost two.

## Changes

Each affects only its own rows, so the table shows each gain by itself. The counts are medians.

| Operation | Before | After | Change |
|---|---|---|---|
| Unlink | 4 | 2 | Refresh the entry's listing page instead of trusting its hint |
| Rename over a file | 3 | 2 | The same |
| Listing of 10,000 entries | 21 | 15 | Scan 1,024 pages for each drain of the rings, not 256 |
| Touch of an open file | 2 | 1 | `open` fetches the times, and the touch commits from those hints |
| Fetch through a mount, first and repeated | 9, 6 | 8, 5 | The same |

A current hint saves a round trip, and a stale one costs a failed commit. The listing page of
another host's entry changes with each of that host's inserts, so its hint was usually stale. Dropping a link must
load the reclaim bit anyway, and the page now travels in that batch for nothing.

A touch that loses may be merged into the winner only if the winner ran during the call. That test needs times
that were loaded during the call, so the attempts that use hints never merge.

## A create in one round trip

A create took 2, because the new inode's number was the committing stamp, so its buckets were not known earlier.
Any stamp of the worker that no inode has taken is as unique. The number is now the stamp that follows the
previous creation's, and each creation's commit loads the buckets and the word line of the next. The bytes are the
same. The mean fell from 2.15 to 1.19, and a publish through a pinned mount from 8 to 7. The kernel holds the
directory's lock across this round trip, so it also bounds one host's creations in a directory.

## What is left

- A first lookup takes 4: two buckets, the name record, the inode's buckets and its record. Storing the inode's
  slot in the name record looked like a way to 3, but the slot's word would still take a round trip of its own.
- An unlink takes 2. Its reclaim word and listing slot could come with the lookup, but then every fetch would pay
  for them.

## What saturated with 48 machines

| Offered operations/s | Batches/s | Tunnel process on the server's machine | `poolfs serve` | Echo round trip |
|---|---|---|---|---|
| 2,500 | 13,000 | 71% of a core | 38% | 3.1 ms |
| 5,000 | 27,000 | 82% | 53% | 7.2 ms |
| 10,000 | 30,000 | 95% | 64% | 18 ms |
| 20,000 | 34,000 | 96% | 63% | 17 ms |

The guess had been that bytes would run out first, given 54 MiB/s on one connection. But an independent echo
slowed down threefold at 53 MB/s in both directions together, in batches of 2 kB on average, so the cost of
each packet looks like the larger part. A batch took the server 3 µs to decode and execute.

The peak was also tried with 48 mounts and the server on one 32-core machine, over loopback, while other jobs
used about half of the cores. Three runs completed 16,000 to 17,400 of the 20,000 operations/s. The other jobs
were the cause: the same code completed all of them in six runs on an idle machine. There, 20% of the CPU time
was in user space, 55% in system calls and 25% in the loopback device's interrupts.

## The network's roofline

A plain TCP echo from all 48 hosts separated packets from bytes:

| Request and reply, bytes | Connections per host | Exchanges/s | MB/s | Round trip, ms |
|---|---|---|---|---|
| 200 and 200 | 12 | 41,200 | 16 | 13.9 |
| 800 and 1,400 | 12 | 39,300 | 87 | 14.7 |
| 3,000 and 6,000 | 3 | 33,400 | 300 | 4.2 |
| 30,000 and 58,000 | 2 | 9,500 | 838 | 10.2 |

The peak's 230 MB/s fit, and its 105,000 exchanges do not. Dropping the round trip of `close` and one of a
create would leave 87,000. Only several batches in one packet could reach it.

## Coalescing

| Design | Estimated time of a batch | Why not |
|---|---|---|
| Request IDs, and a flush every 2 ms | 1 round trip and 1 ms | A reader thread, and a server that accepts frames before it has answered |
| One request in flight; the next leaves when the reply arrives | 2 round trips | The threads that a reply wakes always just miss the next request |
| The same, after a delay of an eighth of the round trip (built) | 1.1 round trips; measured 1.3 to 1.4 | |

The protocol needed one opcode, which ends the skipping after a failed comparison. The difficulty was R10: a
host notices that it is fenced when it reconnects, so a thread must not send on a connection that another thread
has replaced. Each user of the shared connection is therefore bound to one generation of it.

In three alternating runs at 20,000 offered operations/s, the hosts completed 8,900, 6,300 and 5,100 without
it, and 19,900, 17,700 and 18,900 with it. At 2,500, a publish took 10.8, 18.0 and 17.0 ms without it, and 13.4,
17.0 and 18.1 ms with it. Repeated ccache builds on 8 hosts fell from 447 to 277, in one run
each, and on loopback the latency doubles. It is also an option because one stalled connection then holds up the whole host. With it
forced on, 381 of 383 library, mount and fault tests pass, and the other two check exactly that.

A first run looked better than it was: 19,900 operations/s with a publish p50 of 50 ms. Its working set was
so large that evictions began only in the last seconds. On another set of machines, whose round trip under load
was 3.0 to 4.7 ms and which lost two hosts, the other 46 completed 86%, 90% and 99% of their share.

The next limit is the kernel's lock on a directory, which a create holds for 2 round trips, and a rename or an
unlink for 3. With 16 directories instead of 4, every run completed the peak, at a publish p50 of 36 to 41 ms.

## Idle traffic

| kB/s that an idle host exchanges, in a pool of 8 GiB | |
|---|---|
| At first | 124 |
| Other hosts watched once a second instead of four times, and a quarter of the sweep | 63 |
| Space sampled every 20 s instead of 5 | 31 |

I had expected the first change to leave a quarter, and had overlooked the mount's space warnings. The slower
sweep delays only the orphans of a host that has died.

## Later

[Dependent reads](../servers/dependent-reads.md), [path prefetch](../mount/path-prefetch.md) and [adaptive coalescing](../servers/adaptive-coalescing.md) replaced these
counts and the option.

## The count of each operation

The manual had these details at 3dff1cef, and now has a summary.

Latency is the number of round trips times the network's round-trip time. These counts hold in a directory
that the host has used before, without contention, and with one copy. [Replication](../../docs/operations/replication.md#cost) and [partitions](../../docs/operations/partitions.md#space) can add to them. `./dev test -R RoundTrip -V` prints them, as the median and
mean of 400 operations counted by the server. The mean includes refills of the host's space reservations, which
a mount does in the background.

| Library operation | Round trips | Mean, if higher |
|---|---|---|
| Lookup, `stat`, touch, open; `read_file` of up to 128 KiB | 1 | |
| Read | 1 for each MiB; none for an immutable file below 1 MiB | |
| Write of 4 KiB, or of 32 KiB | 1 | 1.03, 1.28 |
| Create, with O_EXCL or after its lookup | 1 | 1.14 |
| Rename to a new name | 1 | 1.03 |
| `publish_entry` of a new name, and of an existing one | 1, 2 | 1.20, 2.15 |
| Any other rename, or an unlink, after `resolve_paths` for that purpose | 1 | 1.02 |
| Listing of 10,000 entries | 9 | |
| Write to a full pool that is refused | 5, or 9 to 13 at first | |
| Write to a full pool that frees removed files | 18 for a large file, 31 for many small ones | |

| Through a mount, 32 KiB in a [pinned](../../docs/guide/mount.md#pinned-directories) directory | Immutable file | Other file |
|---|---|---|
| Miss | 1 | 1 |
| `stat` | 2 | 2 |
| Fetch: open, read, touch, close | 3 | 4 |
| Publish: create, write, close, rename | 6 | 6 |
| The same, if the daemon [answers its lookups](../../docs/guide/mount.md#what-the-kernel-caches) | 3 | 3 |

Each directory of a path that is not pinned adds one, and a publish has three paths. With `--allow-other`, so does the kernel's permission check
of a file or of such a directory. A pinned directory's check takes none if the daemon can read the caller's `/proc/TID/stack`, as root can.

An idle host exchanges 31 kB/s with the server, in a pool formatted for 256 hosts.
[Farm performance](farm-figures-of-version-1.2.md) has the figures of version 1.2 for 48 machines.
