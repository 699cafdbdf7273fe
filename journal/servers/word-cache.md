# A remote host's CPU time, and the cache of words

## Problem

A remote host took five times the CPU time of its roofline, which is 26 µs for an operation on small objects: its TCP exchanges and one copy. The target is 2.5 times.
In a profile of the daemon, mutexes had 10%, `memcmp` 4% and `CircularCache::find_entry` 4%. Each word of each transaction took a mutex, a hash and a comparison of keys,
and a publish refreshes two buckets of 16 words for each key.

## Options

| Option | Verdict |
|---|---|
| Two ways of single words under a sequence lock; a call that meets a writer misses, or drops its update | An earlier prototype, which gained 1 to 12%. Not taken: a preempted writer would hide other words of its set, and `ModifyTimeCheck` takes a missing clock word for no news. ThreadSanitizer cannot check its fence either |
| Four ways of whole lines under a sequence lock, and a mutex for changes and for readers that meet one | Chosen. It answers as the old cache did, and a bucket touches 4 sets, not 16 |
| A cache for each thread | Not built. A host has a thread for each waiting request, and each would have to fetch the same words |

It has half as many lines as the old cache had words. A fetched entry takes three lines for six words, so the capacity for those is equal, and the memory falls by 0.5 MiB.

## Gain

User + kernel µs of the hosts for each operation. Two hosts ran in a closed loop for 2 s, alternating, on a machine with a load average of 150 to 190.
The mix is `--mix publish=17,race=3,hit=50,miss=30 --zipf 0.9 --shared-names 2000 --sizes small --external-eviction --clients 4` over HTTP, on a full tree of 300 MiB.

| | Before | After |
|---|---|---|
| The mix, one server | 73.8 + 28.2, 61.6 + 26.0, 60.1 + 25.9 | 57.7 + 22.9, 51.7 + 24.1, 53.5 + 25.4 |
| [Builds](../speed/build-load.md), 8 partitions | 82.6 + 49.3, 90.2 + 49.0, 89.8 + 51.2 | 82.1 + 50.0, 89.9 + 50.1, 86.3 + 51.6 |

That is 11 to 22% of the user time in the mix, and at most 4% in builds, which publish and evict much less. I had expected the whole 18%. But the new cache still has 7% of
the profile, which I attribute to misses of the processor's cache.

## What limits it now

With [repeated reads](../core/repeated-reads.md), the mix takes 75 to 79 µs, which is about 3 times the roofline. The roofline is from another machine. **The target is missed.**

| Share | Part |
|--:|---|
| 34% | The kernel. Its 25 µs equal the roofline, so 2.5 times would leave 40 µs for user code, which takes 51 to 53 |
| 10% | The evictor's threads |
| 8% | Copies and comparisons of memory. A quarter of that is the first use of the content cache's pages |
| 7% | The cache of words |
| 7% | `malloc` and `free`, from more than ten callers. The largest are the HTTP input buffer and the outputs of dependent reads, with 0.9% each |
| 6% | Mutexes. The cache of records has 1.6%, and no other more than 0.5% |
| 2% | Formatting of `ETag`, `Last-Modified` and the key of an absence |

No other function has more than 1.2%. On 8 partitions the mix took a tenth more, in one pair of runs; `PartitionMap::locate_offset` has 2.9% there.
A new name also takes two `getrandom` calls for each key, for its retag. They stay, because a repeated transaction ID would be unsafe.

The remaining large steps change the protocol: one operation for a whole lookup or commit, and pipelined requests that need no sleeping thread.
