# The directory lock on slow hosts

## Problem

At the farm's peak, the mount's p99 was 2.6 to 42 times nginx's, and belonged to a few hosts. A host publishes 21 times per second in each of four directories.
Each publish holds the kernel's lock for a CREATE and a RENAME, and about 60 uncached lookups per second share it in between.

The congestion window made it worse for exactly those hosts. In one run, hosts with a mean round trip of 2 ms sent 400 to 650 requests per second. A host that had lost half of its CPU time
to the hypervisor had 8.6 ms, and sent 104. Its CREATE took 20 ms, since each first waited for the previous request, so its directories could not serve 21 publishes per second.

## Method

The stolen CPU time of member 0's machine moved a median by a factor of 2 from one run to the next, more than any variant did. So the deciding runs switched the variant every one to three seconds
within one run, on 48 hosts and 8 servers. Cells are p50 / p99 in ms, as medians over the variant's seconds. A backlog carries over into the next variant's seconds.
[request-pacing.patch](../cache/request-pacing.patch) applies to dd70fde8, and has the variants and the counting of batches.

## Options

| Option | Result |
|---|---|
| Pace the requests by time, at 4 or 8 times the queueing delay, in place of the window | No gain for the mount. Over HTTP, a publish p50 of 9.7 and 9.3 against 7.5, and a hit p50 of 6.7 and 6.6 against 5.8 |
| The same, and a sixteenth of the interval under the exclusive lock | The p99, which was the slowest host's backlog, fell in 5 of 6 such periods, and rose in all 6 others |
| LOOKUPs are urgent too | Member 0 saturated: a round trip of 6.2 ms against 2.8, in neighbouring runs |
| Background batches wait up to 8 ms for a request, and a `PUT` assumes that its name is absent | Publish p50 16 against 9.8, in neighbouring runs. Not measured apart |
| Reno in place of BBR; larger reservations; idle workers keep theirs for 5 s | Within the noise |
| Answer an open's LOOKUP with a placeholder, and look the name up in the OPEN, outside the lock | Not built. Each hit would use up the kernel's one retry after ESTALE, and each miss would need an inspection |
| **Keep the window. A batch under the exclusive lock may exceed it, and takes the waiting batches along** | Chosen. HTTP is unchanged |

| The chosen option by itself, with 2 to 4 ms added on one host | Without | With |
|---|---|---|
| Peak: publish | 22.7 / 153 | 20.4 / 102 |
| Peak: hit | 14.2 / 96 | 16.0 / 64 |
| Peak: miss | 4.4 / 43 | 5.2 / 29 |
| Closed loop with 3 kB, operations/s | 50,000 to 57,000 | 42,000 to 51,000 |

It is a trade. The further requests lengthen member 0's queue, which costs a hit's median and the closed loop 13% each. The p99 at the peak is the number that matters, and it falls by a third.
The limit of three further requests keeps a load with many directories coalesced; other values, and 256 hosts, were not measured. A mapped host has no coalescer.

## A wrong guess

At first, each variant had a run of its own. Fixed pacing took the slowest host's p99 from 3,154 ms to between 132 and 864, so I built adaptive pacing and deleted the window.
But that host's stolen time had fallen from 95% of a core to between 15 and 65% in the same minutes. Interleaved, pacing gained nothing, and the window came back.
