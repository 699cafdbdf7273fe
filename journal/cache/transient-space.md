# Space that is about to be free

## Problem

The pressure limit kept a tenth of each bitmap clear. But a bit is also set for a removed file during its grace period, for an incomplete upload, and for a worker's reservation.
So [temporary files](../bugs/deleted-files-cause-eviction.md) and [an import](../bugs/import-into-partitions-evicts-entries-that-fit.md) made hosts evict from pools whose live data took 80%.

## Options

| Option | Outcome |
|---|---|
| Free the orphans before computing the limit | With 1,000 hosts and 64 partitions, an orphan waits for up to 32 s so that hazard scans stay affordable. It also shortens the grace period |
| Sum the orphans from the reclaim bitmap at each poll | That bitmap has 40 MB in a pool of 512 GB, and the main job is always under pressure. A sample of it misses one large file |
| Each host writes its count with each heartbeat | The count is then up to 250 ms old, in which the benchmark removes a third of its pool |
| The removing call writes the count before it returns | No lag, but the call would wait for its host's home partition, which it does not need |
| **Each host publishes its count from the background, when that has changed** | Chosen |

## The mechanism

A host counts the blocks that it has put into orphans, and the units in its workers' reservations. Its evictor and its reclaimer compare that with the host's *transient record*, every 50 and 100 ms.
They write the record if it is wrong by over 1/64 of a heap, divided by the number of hosts. So an idle host, a pool without budgets and most large pools see no write.
Racing uploads share one file, so each host counts only the blocks that it has added. A removed file that stays open is no longer counted after a second, and an upload a minute after its last growth. The first version gave both a minute, which [was wrong](../bugs/open-orphans-hide-pressure.md).

The host that polls the free space reads the records of the live hosts only if over 85% are used. It loads the usage again afterwards and takes the lower one, since a pause between the loads would otherwise turn freed space into live data.

The first 3% of transient space still count as used. A busy pool always has some, and subtracting all of it would take that much from the free tenth that keeps writes from evicting.
Uploads are exempt from that: at first they were not, and an interrupted one still evicted 12 of 413 entries.
So hosts evict down to 90% used or to 87% live, whichever is more. The errors of the records fit between that and 85%.

An operation that finds the pool full frees the orphans of other hosts before it evicts, if those hosts have published 1/32 of the exhausted heap.
It cannot take their reservations. So a host whose workers hold over 1/32 of a heap stops enlarging their batches.

## The first version filled the pool

On a quiet machine, `saturated` with two copies fell from 23,600–24,800 to 19,900–21,100 operations a second. Three partitions without copies lost 5%, and a mapped pool nothing.
My first guess was the uniform samples of the [cutoff](eviction-cutoff.md). A trace showed the reservations instead. In that pool of 2 GiB they took 15%, so version 1.3 had got its free space by evicting down to 80% live data.
Without that, the pool stayed 99% full, and writes had to evict.

Each row is one run of 5 s with 8 hosts, at a load average of 150 to 195 on 32 cores, so the rates could not be compared. The refills include those of the prefill.

| Variant | Used | Transient | Eviction steps of operations | Refills |
|---|--:|--:|--:|--:|
| The rules of version 1.3 | 94.9% | 16.2% | 0 | 8,540 |
| Transient space subtracted, and at most 1/32 in large batches for each host | 97.8% | 9.1% | 26 | |
| The same without the cutoff | 97.7% | 8.1% | 11 | |
| 1/256 for each host | 95.7% | 4.2% | 0 | |
| Default batches in a partition with less than 1/20 free | 96.2% | 5.1% | 3 | 13,728 |
| **The same with 1/12** | 96.2% | 4.8% | 0 | 13,369 |
| The same, and 5% of transient space count as used | 95.7% | 5.8% | 2 | 12,067 |

A smaller share for each host would also slow a single host on an empty pool. So a worker instead returns to the default batch size once its refill finds under 1/12 of the partition free.

## Limits

- A removal counts for other hosts after up to 50 ms, which is also the age that the limit itself may have.
- The orphans of an expired or dead host count as live data until a sweep has freed them.
- A host of version 1.3 publishes nothing, and ignores the records when it polls.

## Cost

A poll under pressure takes four batches instead of one, for one host of the pool. A removal or an upload's part adds an element to a hash table.
Workers refill more often on a full partitioned pool of a few GiB: about 1.6 times in the table above.
