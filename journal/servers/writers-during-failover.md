# A failover stalled the requests to healthy partitions

## Problem

With six servers and 40 gateways, one server's link was removed. The p99 of requests to partitions without a copy on it rose from a few ms to 340 to 500 ms, the length of the failover.

A host has two to eight writers, and a write keeps its writer while it waits for a server. So the writes to the silent partitions soon held all of them.
Every other write, and every hit that stores its use, then tried to borrow a further writer, which loads its status word from *all* partitions.

## Options

| Option | Verdict |
|---|---|
| Borrow a writer without the silent partition | Its sequence is the maximum over all partitions, so a released worker would have to store it elsewhere: a change of the format. And 1,000 hosts would each borrow several, at 64 requests apiece, in the middle of a failover |
| Limit the writers in flight for each partition | It needs no clock, but slows a busy plain directory all the time |
| Give the writer back when the partition is known to be stalled | **Chosen** |

Each connection marks the start of a batch for one partition, unless another batch is marked there. Most are reads, which hold no writer. A writing attempt that is about to use
a partition whose mark is over 25 ms old ends instead, and its operation waits without a writer until that batch has finished. It does so at most twice, and for at most 1 s each time.
So a link with a longer round trip costs at most two further ones, and an outage is still reported by the operation's own timeout.

## Result

The worst second's p99 of the healthy partitions, at 4,000 operations/s on a loaded machine:

| | Writers for each host | p99, ms | In the median second |
|---|--:|---|---|
| Before | 2 | 340 to 500 | 2 to 9 |
| After | 2 | 274 (one run) | 4.4 |
| After | 8 | 3.9, 2.9, 2.9 | 2.8, 1.2, 1.4 |

The first write to each stalled partition still keeps its writer if no read came first, and a server has four members. So a pool whose partitions are too small for more than four writers
still stalls. `mkfs` gives a host one writer for each MiB that a partition has for each host record. The row for eight writers has no counterpart before the change.
