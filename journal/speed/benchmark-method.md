# Benchmark method

## Problem

The figure that matters is the p99 of publish and fetch at peak load, also while a host fails, and
it has to be comparable across poolfs, its peers and a FUSE daemon that does no work. The earlier
probe was a closed loop of 32 KiB objects under unique names. It had three faults:

- A closed loop stops sending while the system stalls, so a 10 s stall is one slow sample.
- It never deleted anything, and deletion is the steady state of a build cache.
- With one object size, the p99 shows scheduling noise. With real sizes it shows the largest 1% of
  the objects, which are 30 times the median.

## Decisions

**Open loop, timed from the scheduled start.** Each directory has one Poisson schedule, which its
four clients share. A schedule for each client was the alternative, and it makes a miss wait behind
a 2 MB publish of the same thread, which separate compiler processes never do. The price of timing
from the schedule is that waking the client counts. On the virtual machine a tmpfs miss takes 4 µs
in a closed loop and 52 µs (p99 200) in the open loop. So open-loop figures are only compared with
each other. Spinning would remove the wake-up, and 192 spinning clients would take all 32 cores.

**Names that make an absent object a wrong answer.** A fixed Zipf key space with random eviction is
the usual cache model. It cannot tell a lost file from an evicted one, and it never brings new
names. Each client therefore numbers its objects, evicts the oldest, and publishes both counts in
shared memory. A reader picks by Zipf rank of recency between the counts, so ENOENT is provably
wrong unless the eviction count has passed the object meanwhile. Half of the hits go to 256 shared
Zipf names that are only ever replaced by rename. They must never be absent, and they are how runs
on different machines read each other's objects.

**Content that describes itself.** A header names the writer, a version and the size. The body is
an arithmetic sequence whose seed hashes the header and the path. A block of another file, of an
older version or of another offset differs in every word. A checksum over random bytes detects the
same faults, and needs a generator and a hash where this needs one vector addition.

**4,000 creates, 1,500 renames.** The peak has more creates than renames, so 2,500 files per second
are written in place under a new name, as Go's cache does. Of the renames, 300 race for shared names.

**One process for each directory.** A system call whose request a stopped FUSE daemon has already
read cannot be interrupted, even by SIGKILL. With threads, the benchmark could print its report and
still never exit. The processes also close their standard streams, or the reader of the report
would wait for end-of-file.

**Paths relative to an open directory.** When a killed mount is replaced, an absolute path briefly
resolves to the empty mount point, and every object there would count as lost.

**The floor discards data.** Each floor mount is a private namespace that returns arbitrary bytes.
The client still runs the whole verification and ignores the result, so that it does equal work.
The floor saves the copy between the FUSE buffer and the pool, which no real file system can save.

## Wrong guesses

- I expected the floor's p99 to be a few requests long, around 200 µs. It is 1 ms for a hit, because
  the 99th percentile object has 1.1 MB, and the kernel moves a direct read page by page: 380 µs per
  MiB with warm caches, 40% of the daemon's time in `memcpy` and 14% in pinning its buffer.
- Huge pages should then have helped. They did not (one floor mount, medium sizes, operations per
  second in two alternating runs):

  | | 4 KiB pages | huge pages |
  |---|---|---|
  | daemon's buffers, io_uring | 9,170 and 9,320 | 10,240 and 8,580; p99.9 rose from 1.5 to 8 ms |
  | daemon's buffers, `/dev/fuse` | 6,970 and 6,630 | 6,700 and 5,610 |
  | client's buffer, io_uring (one run) | 8,300 | 8,660 |

- I took a dependent cache miss for a constant of the machine. The same probe gave 390 ns on the
  loaded development machine and 160 ns on an idle one of the same type. Every published figure
  comes from an idle machine.

## A network on one machine

| Way to a round trip of 0.4 ms | Why not |
|---|---|
| netem on a veth pair | The test machine's kernel lacks it |
| A TCP proxy that delays | It accepts a connection at once and acknowledges locally, so ccache's new connection for each compilation and its slow start would be free |
| **Two TUN devices and a polling forwarder** | Chosen. With segmentation offload it carries over 2 GB/s, and a handshake takes 0.45 ms |

Round trips are counted by time on a link of 10 ms. The server's batch counter cannot see which batches overlap or follow the
caller's return, and nginx and valkey have none. For bc2c8dd the two methods differ by the one batch of the last `close`:
31 and 37 against 32 and 38 for a repeated and a first ccache hit. `bench/round-trips.sh` still counts batches, which are the server's load.

## The default of `bench/compare`

The README's figures were from version 1.1, because the whole suite took 15 minutes, needed valkey, and enabled FUSE over io_uring for every selection.
The default is now the two closed-loop groups, beside the same systems at cbeb12d and 19255a7, which it builds from the Git history. The current `poolfs bench` is the load for all.
A ratio is the median of the rounds' ratios, and each baseline runs right after its system, since the rate of this machine drifts by more than most differences.
One round of the 18 cases took 100 s on 4 CPUs of a loaded machine. Only `--io-uring` changes the kernel's setting.
