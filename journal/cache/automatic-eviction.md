# Automatic eviction

## Problem

`prune --watch` makes one request for each file that it scans or removes, and each removal reads the hazard slots of all hosts. A farm publishes
4,000 to 30,000 files a second at a 3 ms round trip, into a pool that is always full. And `prune --min-free` knows no teams: an 800 MB flood took
another team's 326 entries to 0.

## Knowing a tree's size

Only the last option was built. The others were rejected by calculation.

| option | why not |
|---|---|
| One exact word for each tree | Every publish of every host conflicts on it. |
| Exact words for each worker, flushed to the tree | One more word in each commit, new duties for recovery and `fsck`, and a feature bit. Files that are older than their tree still need a scan. |
| An estimate from samples | Sizes have a heavy tail: at a median of 37 kB and a mean of 104 kB, 2% takes 17,000 samples, and one huge file is never seen. A tree of 326 files among 10 million is not sampled at all. |
| Partitions of the table, each with its part of the budget | Stateless and idempotent, but a small tree's part is smaller than one file, so it loses everything. |
| **Counts in each host's memory, reported in the background** | A dead host loses seconds of counts. A recount after four turnovers adds a quarter of a visit to the six of each eviction. |

If every host evicted the excess that it sees, 256 hosts would evict it 256 times. So a report moves the excess from the record to the host, as its
debt. That also divides the work as the writes are divided, with no election. One elected evictor would need some 25 threads.

## Shares

Under pressure, all trees get one common limit, so the largest shrinks first. Shares in proportion to the budgets were rejected: a neighbor with
`100%` would then shrink a small tree. The limit never falls below the smaller of the largest tree's size and 1/(2 *N*) of the pool. A tree within
that share is no larger than either, so it has no excess, whatever the other trees' counts say.

A stream's size is unknown until it ends, so no order of eviction can keep it from emptying its tree. Hence the limit of half the tree for one file.

Evicted files are freed at once. With the reclaimer's grace period, each poll of the free space would count them as a deficit again.

## Finding candidates

The table of a 512 GB pool has 2.5 GB. With 0.3 million files, sampling it costs 8.5 kB for each name, and finds no small tree. A walk of the
tree's listing pages costs about 300 bytes for each name, at any density.

The first walk expanded index pages at random. I expected any random leaf to do. But a shard of 100 young files was then sampled as often as one of 150,000
old ones. Now each leaf has a random key, and each index page the minimum of the keys below it, which is drawn when the page is found.

`poolfs_library_bench eviction --files 600000 --hosts 48 --seconds 30`: a 3 ms round trip, 4 directories, all hosts on one shared 32-core machine.
The last column is the number of the latest 600,000 entries that remain, which exact LRU makes 100%.

| walk | publishes/s | batches, pool operations for each eviction | size / budget | latest entries kept |
|---|---|---|---|---|
| random index pages, three runs | 10,900 to 16,800 | 0.53 to 0.56; 146 to 153 | 100.3 to 101.2% | 77 to 81% |
| the same, 1 host and 10,000 files | 504 to 518 | 0.60 to 0.61; 136 to 143 | 100.6 to 101.2% | 97 to 99% |
| **random keys**, three runs (one of 60 s) at a load average of 330; a fourth did not end within 100 s | 3,600 to 6,700 | 0.54 to 0.71; 146 to 163 | 100.1 to 100.5% | 96% |

The slower runs turned the tree over less; the one of 60 s wrote 400,000 files, against 330,000 to 510,000 in the first row.
A publish takes 2.3 to 3.4 batches and 92 to 114 operations. An eviction's figures include its sample and its reclamation.

## Removing

One transaction removes 32 files, after about three batches that fetch what it needs. With 48 hosts, a third of the first attempts conflicted, about equally on page headers,
lines and reclaim words. The group is halved from the third conflict on. In a table of 0.5 million slots, reclaim words caused most conflicts, and an eviction took 197 operations.

A host's evictions are latency-bound, so it runs up to 8 threads. The excess over a budget is the unreported writes plus the debts. With 128 files for each thread,
and a tree that turned over in 20 s, it was 12%, or 2.5 s of writes. The table above has 64 files for each thread, but also a tree twice as large.

## A collapse at a 10 ms round trip

On real machines, a pool that turned over in a minute reached 100% and stayed there. `poolfs_library_bench eviction-pressure --files 40000 --hosts 48 --seconds 51`
shows the same. My first guess was that the hosts took too little debt. But the reported size kept falling, so hosts were not finishing their rounds. By reading: a host
replaced each candidate that another had evicted by the next oldest, a few at a time, while the others evicted those faster. Now only open candidates are replaced.

| at a load average of 230 to 310 | highest use | at the end | publishes/s |
|---|---|---|---|
| before, one run | 100% from 21 s on | 100% | 5,100 to 6,300 |
| larger debts, a throttle on writes, and a recount that allows for evictions; one run | 100% from 39 s on | 100% | 2,800 to 6,700 |
| also no replacement, and a small remainder left to the next round; two runs, of which 36 and 42 s were recorded | 96% | 90 to 92% | 900 to 4,800 |

The hosts still had up to a quarter of that small pool unreported, and the lower rate has not been divided between the throttle and the machine's load.

## A small tree on a full pool

An operation that found the pool full evicted 32 entries, then twice as many, but at most a sixth of its sample. Eight threads of an import do that at once, and one that
loses its candidates to another takes the next ones. 560 entries of up to 1.2 MB were imported into a mapped pool of 192 MiB, which holds about 300, at a load of 110 on 32 cores:

| Step | Entries kept |
|---|---|
| 32, doubling | 131 to 281 in 30 imports |
| Below 4,096 entries, that in proportion to the tree | 265 to 300 in 80 imports. But all threads then chose the same oldest entry, and one that lost it in every sample got ENOSPC: `TransferTest` failed 27 of 50 times |
| The same, and a step that loses its candidates takes the next ones (chosen) | 262 to 302 in 40 imports; 0 of 210 failures |
| One evicting operation for each host | Not built. A waiter holds a writer that the evictor may need, and other hosts would still overlap |

## Scale

`poolfs_library_bench eviction-scale --files N`, one mapped host whose records are 98% used, three runs of the first walk:

| files | recount | evicting down to 90% |
|---|---|---|
| 1 million | 1.0 to 1.1 s | 80,000 files in 1.0 to 1.4 s |
| 10 million | 8.4 to 10.0 s | 815,000 files in 7.0 to 10.4 s |

## Counting misses

The kernel looks up the temporary name and the final name of each publish, so a plain count of failed lookups shows two misses for each store. Telling
them apart by name would load the directory's parent in every miss. Instead, a creation through the mount cancels one miss, and a host never reports a decrease.

## The cost of an eviction

A temporary trace counted the pool operations of a remote host for each evicted file: small objects, the usual mix, a full pool of 512 MiB, and about 13,000 evictions in each run.

| Step | Before | After |
|---|--:|--:|
| Samples and recounts | 60 | 36 |
| The mark | 17 | 17 |
| The removal | 54 | 56 |
| Freeing, and returning the units to the bitmaps | 57 | 56 |
| All | 188 | 165 |

A sample has at least 384 names, but a claim often needs fewer than its oldest 64, so a host read 11.2 names for each eviction. It now keeps the rest of that sixth for 2 s, and reads 8.4: that saves 14 operations.
The evicted entries are then the oldest sixth, as documented, and no longer an older part. A name and its slot hint take one read and not two, which saves 8.
In three alternating runs, the server's operations for each request fell from 82–83 to 76–77, and the evictor's CPU time from 7.8, 5.4 and 4.3 µs to 7.3, 4.2 and 4.0. The server's CPU time did not change measurably.

The expected halving is **missed**, because the sample was a third of the cost and not most of it. An eviction changes about 26 words in three transactions and a return, each with a comparison and two CASes.
That is 80 operations, which only fewer words can lower. Half of the freeing moves scattered units to the bitmaps, from which a publishing worker takes them again.

| Not built | Expected gain |
|---|---|
| Marks and removals use the sample's slots instead of lookups | 16 operations, for one more round trip in each group |
| Keeping all candidates of a sample | Up to 25 operations, but with many hosts most would be gone before their turn |
| Evicting into the reservations of the publishing workers | Up to 25 operations, and their refills. Requests would wait for those workers |

## Limits in version 1.3, and the cost in version 1.1

- **A file above 1 MiB can take at most half of its tree's budget**, or of the size that a nearly full pool leaves the tree. Beyond that, a write, or a link or
  rename into the tree fails with EFBIG, and a `PUT` with 413. That includes an open file without a name. On a full pool, all such files of a tree, such as concurrent uploads, together get
  half of its space. So oversized files cannot empty a cache.
- A budget is no quota. While hosts write, a tree exceeds it by what they have not evicted yet. The *tolerated excess* is a quarter of the tree's limit, at least 32 MiB and at most 4% of the pool.
  Above that, a host that has written more than its share of the excess delays its own writes in proportion, by up to 0.5 s each.
- `status` omits what the hosts are evicting at that moment, and their latest writes. The former is about a sixteenth of the tree at most, or 64 entries for each host.
- In a tree of more than a few hundred entries, the order is approximate: a host evicts the oldest sixth of a random sample.
- A host that dies has not reported its last seconds of writes. So one host counts the files again once that host has expired or is recovered. A recount also follows
  every four turnovers of the tree, `cache create`, and a change of a file with hard links in several trees. A count beside writers is an estimate, so it is repeated once they have stopped for a few seconds. Automatic recounts of a tree are 100 s apart for each million files.
- Empty directories stay. If a layout has a directory for each entry, or entries should expire by age, run [`prune`](../../docs/guide/prune.md) as well.
- A read-only mount does not evict. Nor does a tree whose record is damaged, which `status` names, until `fsck --repair` corrects the record or `cache create --max-size` replaces it.

A file with hard links counts once in each tree that has one.

Each host evicts what it writes, in the background, and helps with the excess of other hosts. An idle host sends nothing, and a paused or dead one delays no other.
A publish takes no further round trip.

| version 1.1, which took one commit less for each group, on one shared 32-core virtual machine | `poolfs_library_bench` | result |
|---|---|---|
| 48 hosts at a 3 ms round trip, 6,600 publishes/s | `eviction --files 600000 --hosts 48 --seconds 60` | 0.54 batches for each eviction. The tree is at 100.5% of its budget, and has 96% of what exact LRU keeps |
| Setting the budget of 1 and 10 million files, mapped | `eviction-scale --files N` | 1.0 s and 8.9 s |
| Evicting 8% of them | the same | 1.1 s and 9.3 s |

## The mechanism in short

The manual had these details at 3dff1cef, and now has a summary.

A *cache entry* is a file that no other file depends on, so its absence is only a miss. One function decides that, from the file, its name, its depth and the
names of two directories; see [cache-trees.md](../../docs/guide/cache-trees.md). Only an entry is evicted, and only an entry becomes immutable when it is renamed into a *cache tree*.

A host counts its changes of each cache tree in memory, and adds them to the tree's record in the background. If the tree exceeds its limit, the same commit subtracts a small
*eviction reservation*, which the host then evicts. So no two hosts evict for the same excess. A host reserves about as much as it has written, and remembers the rest as its *backlog*.
An operation that evicts from another tree first subtracts that much from the tree's record, so all hosts together stop at its protected share.
Candidates come from an unvalidated random walk of the tree's listing pages. One transaction removes many, and checks that each is still a
cache entry with the same last use. The counts decide only how much is evicted.
A host with a large backlog delays its own writes. See [eviction.md](../../docs/guide/eviction.md).
