# Several memory servers

## Problem

Every byte of a farm crossed one server's link, and the pool had to fit that machine. One connection also gave
three things for free: data before its commit, a read before its validation, and one age for the whole pool. Each
needed a replacement.

## Layout

| option | verdict |
|---|---|
| Each member holds one contiguous part of the heap | Not built. A worker allocates consecutive blocks, so a large hot file would be on one server |
| Sparse files with logical offsets | Not built. A stray read of a hole allocates memory on tmpfs |
| Compact files, and translate the offsets of the words | Not built. A dependent read computes its offset on the server |
| **Compact files, with the data heap as the last region** | Chosen. Member 0 has every word and record at its logical offset |

A stripe is the 128 KiB of one bitmap word. Other sizes were not measured. The base image stays on member 0, so the
other members need only its superblock. A single server does not pass through this code.

## Writes

A commit's comparisons precede its writes, but nothing can depend on that: a host may pause between them. The writes
go to the worker's reservation, which nobody reuses before every member has revoked the host. So they are sent first,
and a write takes two round trips instead of three. One would need a commit that can be published without its data.

## Reads

| option | round trips | verdict |
|---|---|---|
| Read, then compare | 2 | Kept as the fallback |
| Both at once, with checksums of the data | 1 | Not built. The format has none yet |
| Both at once, and the server tracks its last write to each range | 1 | Not built. More state and protocol in the server |
| **Both at once, with a version word for each stripe** | 1, or 2 just after a write to the stripe | Chosen |

Member 0's batch count serves as a Lamport clock; `src/pool/striped/striped_pool.h` has the argument. Two writers can share a
stripe, and a delayed plain store could lower its version, so the pool gained an atomic maximum.

A dependent read of file data is skipped. Running it in a second phase would take the same round trip as the ordinary
read that follows, and would take it also when the content is not needed.

## Members of different ages

My first guess was that each member's own batch history would do. It protects only a host that has seen the lost
batch. A new mount would read old bytes from an older data member, or another file's bytes through an older member 0.

| option | why not |
|---|---|
| A random ID for each member, recorded on member 0 | Finds a recreated member, but no older copy |
| Record the other member's batch count | Attempts to connect raise the copy's count past it |
| Record count and run by a plain store | A delayed store lowers it. A delayed commit can also publish data that a restart has lost, after another host has verified that restart |
| **Raise it atomically, and fail the commit if the run differs** | Chosen. It adds one operation for each member written, and no round trip |

## Data throughput

48 hosts with 2 cores and servers with 8, on the tunnelled network of `remote-round-trips.md`. Every host ran
`poolfs bench --sizes 8M --shared-names 8 --clients 6 --working-set 48M --mix create=1,hit=2`. Runs alternated.
Figures are MB/s written and verified. No run had a wrong answer, and `fsck` passed on the striped pools.

| machines | run | transport | 1 server | 4 servers | ratio |
|---|---|---|---|---|---|
| A | 10 s | `/dev/fuse` | 823, 775, 830 | 2,188, 2,242, 1,793 | 2.7, 2.9, 2.2 |
| A | 10 s | io_uring | 955, 815, 804 | 2,457, 2,203, 2,355 | 2.6, 2.7, 2.9 |
| A | 40 s | `/dev/fuse`, io_uring | 702, 751 | 1,846, 1,791 | 2.6, 2.4 |
| B | 30 s | `/dev/fuse` | 409, 404, 438 | 1,408, 1,444, 1,361 | 3.4, 3.6, 3.1 |
| B | 30 s | io_uring | 428, 417, 415 | 1,405, 1,279, 1,316 | 3.3, 3.1, 3.2 |

A ran c6d39ed and B 62494b5. In B's first run with one server, one host's set-up timed out, so that figure is for 47. The target of 3.2 is met at
the median on B, and missed on A. Equal shares run at the speed of the slowest member. Plain TCP to each of A's four
servers gave 1,073, 1,251, 981 and 598 MB/s, and to B's 439, 869, 367 to 466, and 727. The single server was the first.

Wrong guesses, all on A:

- **"Member 0 is the limit, so it should hold less data."** With 2 clients per host, 4 servers gave 2.2 times one, and
  with 4 clients and objects of 1 MiB 2.0 times. Thirteen members on the same four machines left member 0 with 8% of
  the data, and changed these by +5% and -3%. Six clients per host raised the first by 40%. Weights were not built.
- **"Ten seconds are enough."** An operation took 3 s on one server, and those in flight at the end count. Four seconds of the
  servers' byte counters gave ratios up to 4.0 for the same runs. Over 40 s both methods agree.

## Small files

On B, over `/dev/fuse`, in a cache tree: `--sizes small --hot-directories 16 --working-set 2M`.

| | 1 server | 8 servers |
|---|---|---|
| `--clients 32`, operations/s | 18,500, 19,100, 19,400 | 23,000, 27,100, 22,700 |
| Member 0: MB/s, requests/s, cores of `serve` | 210, 5,600, 0.7 | 112, 7,100, 0.7 |
| Another member | | 22, 2,200, 0.1 |
| Echo round trip to member 0, ms | 6.1 to 7.2 | 4.5 to 5.3 |
| `--clients 4 --rate 50`, p50 of a publish in ms | 24.6, 20.4, 22.8 | 24.9, 22.7, 21.1 |
| The same in echo round trips | 6.1, 6.4, 6.7 | 8.2, 7.4, 6.7 |

The target of 200,000 is missed by a factor of 8. Member 0's link carried 22,600 echo exchanges/s, or 439 MB/s. An
operation puts 4.9 kB on it, of which 3.9 kB are metadata, so its bytes alone would allow 90,000 operations/s. Its
bytes and requests together use about 60% of the link. Neither that link nor the server's CPU was saturated, and the
limit was not isolated. On A, 128 clients in 64 directories gave the same 20,500 as 32 clients, with idle CPUs on the host.

Keeping small files on member 0 would save a round trip of each publish and first fetch, and would double its bytes. Keeping
only single blocks there would also cover extent nodes and long names, but needs a second reservation in the allocator. Neither was built.

## What spreading the words would take

Not built, since member 0 did not saturate.

- A commit would need a round trip each for the descriptor, the marks and the primary, and a later cleanup. A publish lists
  words of unrelated buckets, so nearly every commit would span members.
- A lookup follows a name to its inode within one server. Records and lines would have to be allocated beside their
  slot, and a renamed file would still cost a second round trip.
- A read set on several members needs its validation after all its loads, which ends the batch that does both.
- Versions and witnesses use one member's batch count, and would need a vector of counts.

That is about three times the round trips for a write. Fewer metadata bytes for each operation should come first.

## Evidence

Five defect patches break the order of data and commit, the version check, revocation and either witness. The simulator
catches each, and the cut-commit tests catch the first and third.

One of the first 110,000 seeds failed: the simulator poisoned a freed block without raising its stripe's version, as no
real write does. It passed without the poison, and the simulator now raises the version. Of 300,000 further seeds that were
all striped, one failed, on a cached read of a freed immutable file that the model did not yet allow.

## Throughput while member 0 also held file data

Ranges of alternating runs with 48 hosts, up to 72d6f97, on virtual machines whose network speeds differ by up to a factor of 2:

| Each host runs `poolfs bench` with | 1 server | Striped | Ratio |
|---|---|---|---|
| `--sizes 8M --shared-names 8 --clients 6 --working-set 48M --mix create=1,hit=2`, on both FUSE transports | 400 to 440 MB/s | 4 servers: 1,280 to 1,440 | 3.1 to 3.6 |
| The same, where one member has 56% of the single server's bandwidth | 700 to 750 MB/s | 4 servers: 1,790 to 1,850 | 2.4 to 2.6 |
| `--sizes small --hot-directories 16 --clients 32 --working-set 2M`, in a cache tree over `/dev/fuse` | 18,500 to 19,400 operations/s | 8 servers: 22,700 to 27,100 | 1.2 to 1.4 |

On a network that carried 40,000 exchanges/s, 48 coalescing hosts completed 19,600 of 20,000 offered operations/s in 16 directories.
