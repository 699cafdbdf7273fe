# Bulk transfers and the cost of a round trip

## Problem

Large transfers reached 8 to 29% of plain TCP, and the main job over loopback a third of a mapped pool's rate.
`poolfs_network_bench` compares the transport alone with plain TCP. "Busy" is a 32-core virtual machine with
Linux 7.3 and a load of 25 to 55, and "idle" one with Linux 6.18, on which only `/dev/fuse` was measured.

## Bulk data outside the frames

Data was copied into a frame, and out of one, on both sides. Reads and writes of 16 KiB or more now move between the socket
and the caller or the pool.

| Busy, MB/s | Plain TCP exchange | Before | After |
|---|---|---|---|
| Write of 1 MiB | 5,440 | 2,620 | 5,390 |
| Read of 1 MiB | 4,290 | 2,990 | 4,210 |
| Write and read of 64 KiB | 1,810, 2,400 | 1,710, 1,970 | 1,630, 1,650 |

This reverses "a batch executes only when it has arrived whole" ([memory-server-design.md](../servers/memory-server-design.md)).
Both objections fall away when the operations precede the data: they are validated first, and the gate is held
only during a non-blocking `recv`. A stalled client leaves what a mapped host leaves when it pauses in a copy.
`MSG_ZEROCOPY` and `sendfile` are wrong here, since they read the pool after the loads that validate the read.

## Round trips of a write

I had expected the copies to dominate through a mount too. At 0.4 ms, a write of 1 MiB took 4 ms, and the server's log
showed six batches:

| Batches | Cause | Change |
|---|---|---|
| 2 | The kernel splits an unaligned buffer after 256 pages, and waits for each part | None possible |
| 2 | Each part read back the extent node that the previous one had stored | A hint of that node: 0 |
| 2 | A refill took only 4 blocks more than needed, in 1 GiB for 256 hosts | Reserve as much again as the file has: 0.5 |

Both together raised 260 MB/s to 430 to 480 (idle). P1 keeps a write from returning before its reply, so
one writer cannot fill a link: two round trips, the transfer at 2 GB/s and the kernel's copy take 1.8 ms, or 580 MB/s.
For the same reason, calls of 64 KiB on a mutable file cannot exceed 160 MB/s at 0.4 ms.

## Read-ahead

| Option | MB/s in 8 KiB calls | Verdict |
|---|---|---|
| The kernel's 128 KiB | 660 to 710 on loopback, 250 at 0.4 ms (idle) | |
| `read_ahead_kb` of 4,096 | 1,120 to 1,850 against 820 to 1,020 on loopback (busy) | Needs root, and also makes each fault of a mapping read 4 MiB |
| Up to 8 chunks of 1 MiB in the library (chosen) | 900 to 930 on loopback, 700 to 800 at 0.4 ms (idle) | Serves HTTP and the library too |
| `FUSE_NOTIFY_STORE` | Not built | The daemon no longer sees the reader's position, and waits for page locks |

The remaining limit is the kernel's filling of its page cache: a mapped pool gives 1,250 to 2,000 MB/s, and cached
pages 2,600 to 3,600. On a mapped pool, direct I/O for immutable files below 64 KiB gained nothing in the main job (median
22,900 against 22,100 operations/s). For all sizes it gained 16%, but makes each 8 KiB read a request, so the page cache stays.

## One small round trip

The client makes two system calls, and the server three. The roofline is a plain TCP exchange:

| 200 bytes each way, p50 in µs | Plain TCP | poolfs |
|---|---|---|
| Busy | 14.9 | 15.6 |
| Idle | 92 to 102 | 94 to 122 |

So the code is not the cost. Waking another CPU is: that took 42% of all CPU time in a profile of the main job.

| 8 mounts over `/dev/fuse`, idle, median of 3 | Change of operations/s |
|---|---|
| Reno instead of BBR; 32 server threads; 4 server threads | 0%; 0%; -8% |
| The client polls for 100 µs; the server does; both do | -12%; -10%; -5% |
| Both, with 4 server threads | +19% |
| The daemon polls `/dev/fuse`, as on a mapped pool | -2% |
| All three poll, and the sockets' loops call `sched_yield` | +40% |

With one mount, polling on both sides halved the rate, probably because the kernel puts the woken thread on the poller's CPU.
Yielding avoids that, but costs a time slice for each request on a busy CPU ([fuse-polling.md](../mount/fuse-polling.md)), and
build hosts are busy. No polling was kept.

A server thread on the client's own CPU needs no polling. Binding it for every loopback client gained 27% over io_uring
(6 of 6 alternating runs, busy), and lost 30% over `/dev/fuse`, whose threads move between CPUs. So a
client asks for it only from a thread that is itself bound. That gained 19% with 8 mounts (4 of 5 runs), and 15% with 2
mounts of 8 clients (3 of 3), and leaves `/dev/fuse` as it was.

## Checking the tests

| Defect | Test that fails |
|---|---|
| A bulk write runs after a failed comparison | `BulkTransferTest.ReadsAndWritesOfOneBatchKeepTheirOrder`, `SeededFuzzTest` |
| No read-ahead | `ReadAheadTest.SequentialReadsFetchEachByteOnceInFewRequests` |
| No blocks are reserved ahead | `RoundTripTest.WritesThatExtendALargeFile` |

## Later: the server's per-CPU loops were deleted

They gained 15 to 19%, only for a mount over io_uring on the server's own machine, where mapping the pool is faster anyway.
A connection that moves between threads would have complicated the held replies of [replication](../servers/replication.md).
72d6f97 is the last release with `src/server/local_loops.*`.
