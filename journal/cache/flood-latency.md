# What delays one host's PUTs while another floods

**Goal, not shown on a quiet machine.** The p99 of a host's small PUTs may double while another host floods the pool. [Earlier runs](../bugs/eviction-starves-under-saturation.md) gave ratios of 2.7 to 6.0,
and the guess was that small batches wait behind large ones. Profiling did not confirm that guess, and found a bug in the write throttle instead.

`bench/flood_latency.py` is the workload. All runs shared 32 cores with other work, at a load of 70 to 165, and most used a pool of 1 GiB. A PUT takes two write round trips.
The flood has two phases: it first evicts the 40 kB entries that fill the pool, and then its own 8 MB objects.

## The profile

A temporary trace recorded each step of the servers' event loops, and each batch of both hosts.

| Step in a server | CPU time, median |
|---|--:|
| A small PUT's batch | 0.04 to 0.05 ms |
| A batch of the flood, which striping has cut to about 340 kB | 0.2 to 0.24 ms |
| An eviction's batch of 1,000 to 3,000 operations | 0.45 to 0.9 ms |
| A read of 4,000 to 8,192 operations, while small entries are evicted | 1.1 to 2.7 ms |

No event loop used more than 36% of a core. During a flood, the servers waited for a CPU 0.6 to 2 times as long as they ran, so the machine's load is a large part of every figure here.
The earlier control, a flood into another pool, could not show that: its measured servers were nearly idle.
The benchmark prints both times. It also gives each daemon its own session, since the kernel otherwise puts the flood's clients and the servers into one autogroup.

## The second phase: large objects

One binary switched between the variants every 0.7 s of one flood, in random order, with about 900 PUTs for each. The values are p50 / p99 in ms, and the flood's GB/s.

| Variant | Replicated | With 3 partitions |
|---|---|---|
| No flood | 1.0 / 4.7 | 1.8 / 9.2, disturbed |
| Unchanged | 1.8 / 7.6, 1.47 | 1.8 / 8.2, 1.26 |
| A host has at most 2 batches above 64 KiB in flight to a server | 1.6 / 7.6, 1.48 | 1.8 / 10.2, 1.25 |
| An event loop serves woken connections before its next `epoll_wait` | 1.8 / 8.6, 1.52 | 1.8 / 7.5, 1.27 |
| A host evicts only its own backlog | 1.9 / 8.8, 1.33 | 1.7 / 9.8, 1.19 |
| All three | 1.6 / 8.1, 1.26 | 1.6 / 7.5, 1.21 |

No variant changes the p99, so none was kept. In consecutive runs, the limit of 2 had seemed to lower the ratio from 2.8 to 1.9, but the machine's load was falling meanwhile.
A limit of 1 cost about 30% of the flood's throughput in those runs, and any fixed limit would cost more on a network with a longer round trip.

## The first phase: small entries

This phase has the long tail: a p99 of 15 to 96 ms, against about 5 ms without the flood. The host with the small PUTs sent about as many eviction batches as the flooding one,
because each host claims 1 / hosts of the excess beyond its own backlog.

**The bug.** The log of that host showed a backlog of 4,100 to 5,200 blocks, although it wrote 500 blocks a second. A sample often evicts less than its claim.
The remainder returned to the host's unreported usage, and the next report took it for the host's own writes. In a tree that fills the pool, one claim is 1.4 times the host's share of the tolerated excess,
so the host could delay its own writes by 0.2 s. The remainder now counts only as far as it came from the host's backlog.
`BackgroundEvictionTest.WriteIsNotDelayedForAReleasedClaim` measured 196 to 198 ms before the fix.

**A wrong guess.** I expected that fix to remove the tail. It did not: alternating runs gave 59, 27 and 55 ms with it, and 81 and 63 ms without.
In two further runs, that host neither entered the throttle nor evicted in a request, and groups of its PUTs still took up to 99 ms. What they wait for is unknown.

| Variant | p99 in ms | The flood's MB/s |
|---|---|---|
| Before the fix | 15, 17, 19, 41, 55, 75 | 313 to 623 |
| A host evicts only its own backlog | 8, 8, 13, 16 | 285 to 399 |
| Before the fix, with one thread for a claim that is mostly foreign | 41, 17, 37 | 273 to 407 |
| The fix alone | 59, 27, 55, 48, 80, 84, 15 | 234 to 541 |
| The fix, and one thread for such a claim (chosen) | 13, 15, 11 | 243 to 472 |

So the tail depends on the help that the host gives with the other's excess. Evicting only the own backlog was not kept: nobody would evict after a budget is lowered or a writer has died.
Instead, a remote host uses one thread and not eight when less than half of its claim is its own backlog. That changes no claim. It did little before the fix, since the false backlog hid most such claims.
The three runs preceded one more condition: an excess above three times the tolerated one is no flood's, and keeps eight threads.

One run of the final code with 3 partitions, beside other tests, had ratios of 1.5, 2.2 and 1.9. A loaded machine raises the p99 without the flood too, so a quiet one may give higher ratios.

The costs are that the flooding host evicts more by itself, and that the last part of a lowered budget's excess is evicted by one thread on each host. The second cost was not measured.

## On a quiet machine

One run of three rounds for each pool. The ratio is that of the other host's p99 with and without the flood, and the target is 2.

| Pool | p99 without, in ms | With the flood | Ratios |
|---|---|---|---|
| Replicated | 2.7 to 3.4 | 6.1 to 8.7 | 1.82, **3.16**, **2.11** |
| Replicated and partitioned | 3.7 to 4.7 | 5.2 to 8.6 | 1.16, **2.23**, 1.83 |

## With pipelined uploads

[Pipelining](pipelined-uploads.md) applies only while a host has fewer than four writes in flight, so that it does not enlarge a flood's batches. One run each, at a load average of 60:

| | p99 without, in ms | With the flood | Ratios |
|---|---|---|---|
| Before | 6.0, 6.3, 6.5 | 10.8, 8.8, 19.1 | 1.8, 1.4, **3.0** |
| After | 4.0, 5.5, 4.9 | 10.7, 15.3, 11.8 | **2.7**, **2.8**, **2.4** |

These runs resolve no change of the p99 with the flood, and the target is still missed. The servers waited for a CPU for longer than they ran.
