# Saturated hosts stop evicting, and evict too much afterwards

**How it showed.** Four remote hosts ran `poolfs bench` in a closed loop, with 128 clients each. A tree with a budget of 64 MiB held 13 to 18 times that, while
`status` showed 64 MiB. After the load, the hosts evicted the tree to between 45 and 76% of its budget, although the pool had room. Separately, one host's flood
raised the PUT p99 of the other hosts from 2 ms to 2 s.

**Cause.** All three come from one decision: a host took its whole excess out of the tree's record as a *debt*, and then evicted until that was paid.

- The record, and so `status`, lacked every debt. Under saturation one debt took up to a minute, and the host reported nothing meanwhile.
- A recount put the debts and the unreported writes of that minute into the record. The hosts then evicted their debts and reported their writes as well, so both counted twice.
- Nothing slowed a writer before the pool was 94% full. From there on, every host with any debt delayed each write by 0.5 s, whoever had written the excess.

**Fix.** A round evicts one sample, and claims at most 1 / (16 × hosts) of the limit, or of a larger excess. The rest stays in the record. The host remembers which part of it it has
written, its *backlog*, and starts the next round at once. While it evicts, it delays its own writes by

    0.5 s × clamp(min(excess, backlog × hosts) / tolerated excess − 1, 0, 1)

So a host within its share is never delayed, and the others settle at the rate at which they evict. The inner loop over samples is deleted.

| Version | Largest size, to the budget | Final size | Small PUT beside a flood, p99 |
|---|--:|--:|--:|
| 19255a7 | 13.1 | 0.46 | 2,009 ms, measured earlier |
| Bounded claims; the delay is computed after each sample | 5.9 | 1.00 | 66 ms |
| The delay is armed before the sample, and includes the writes since the report (chosen) | 2.2 to 2.4 in three runs | 1.00 | 18 ms |

The first two columns are from `tests/regressions/cache/saturated_hosts_miss_budget.py`. All runs were single ones unless a range is given, on 32 cores at a load of 55 to 100.

**A wrong guess.** I expected one sample to take a few hundred milliseconds under saturation, so that a delay computed after it would be early enough. The first one took about 5 s:
the hosts had stored 12,000 entries and evicted 358. A controller whose only input arrives after the slow step cannot bound the excess, so the writers now compute the delay themselves.

**Options that were not built.**

| Option | Why not |
|---|---|
| No claims at all: the record is exact, and each host evicts its backlog | `status` would be exact. But hosts that also evict a share of an ownerless excess, such as a lowered budget, overlap with each other, so the step needs the same bound, and the tree then ends up to a sixteenth low |
| Writers evict by themselves, as in direct reclaim | It scales with the writers, but puts about 30 round trips into one write of 64, and concurrent samples choose the same entries |
| A delay from the host's own backlog alone | A single writer among 48 hosts would get 1/48 of the tolerance, which is 7 MB in an 8 GiB pool |
| A delay that is also armed between rounds | The evictor wakes every 50 ms, in which a mapped writer adds 100 MB. It would cap such a writer on a small pool |
| The sum of the claims as a field of the record | The record has no free bytes, and a dead host's claim would need its own recovery |

**Limits.** `status` still omits the current claims. A tree whose latest sample had no entry to evict delays nobody, since waiting would not help.

**Tests.** `BackgroundEvictionTest` blocks the evictor's thread. Its tests of the delay and of the status fail on the old evictor. It replaces a test which required that a host
with an empty write is delayed for another host's excess, which is the third fault above.

## A regression in small trees

Independent testing flooded a tree of 40 MiB with entries of 300 KiB, from two of three remote hosts. A claim of 1/48 of the limit was three entries, and each paid for a whole sample. Both hosts also chose the
same oldest entries, and the loser took the tree for one without entries, so it stopped delaying its writes. Two alternating runs of 10 s each, at a load of 160 to 180:

| Version | PUTs | Median size in `status`, MiB |
|---|---|---|
| 19255a7, whose `status` omitted about 45 MiB | 22,879 to 25,861 in four runs | 40 |
| The first fix | 14,007, 17,268 | 199, 202 |
| A failed sample counts only until any host evicts again; a host may claim a quarter of its backlog | 16,357, 14,380 | 56, 56 |
| The same, but it may claim a sixteenth, or 64 entries of its backlog (chosen) | 21,480, 20,292 | 72, 49 |

So such a flood is still about 13% slower than before, and `status` can omit 64 entries for each host.

## A flood on replicated and partitioned pools

One host sent 8 MB objects from 8 clients into a full tree of a 2 GiB pool, at 0.3 to 0.9 GB/s. Another sent 100 PUTs of 20 kB a second. Three servers with two threads each ran on the same 32 cores, at a load of 170 to 195.
Three phases of 5 s with the flood alternated with three without. The values are the p99 of the small PUTs, in ms.

| Set-up | Without the flood | With it | Ratio |
|---|---|---|---|
| 19255a7, replicated, at a load of 30 to 55 | 3.0, 12.0, 8.8 | 1,291, 1,078, 316 | 36 to 430 |
| Replicated | 5.5, 5.4, 5.9 | 22.2, 15.4, 15.7 | 2.7 to 4.0 |
| Replicated, with 3 partitions | 4.5, 4.8, 4.3 | 27.1, 20.9, 19.9 | 4.4 to 6.0 |
| Replicated, with a budget of 10% of the pool | 4.3, 4.6, 5.7 | 16.4, 17.2, 19.6 | 3.4 to 3.8 |
| The flood goes to another pool on the same machine | 10.6, 5.9, 6.9 | 10.5, 8.0, 9.0 | 1.0 to 1.4 |

The target was a ratio of 2, and it is missed. A full pool adds nothing any more, since a small budget gives the same ratio. The last row suggested that the machine's load explains little,
and that small batches wait behind large ones in the servers. [A later profile](../cache/flood-latency.md) confirmed neither.

`tests/regressions/servers/flood_throttles_other_hosts.py` tests the throttle on such a pool. Its first criterion, a median of 0.5 s, did not fail on 19255a7, whose medians were 5 to 267 ms in pools of up to 1 GiB.
It now compares the p90 of PUTs with that of GETs, which are never throttled: 463 and 533 ms against 5 and 6 ms on 19255a7, and 12 and 18 ms against 4 and 5 ms now.
