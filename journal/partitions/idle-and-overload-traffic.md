# Requests of idle hosts, and under overload

## Problem

With [1,000 hosts](partitions-on-machines.md), one server passed 29,000 segments/s while the hosts were idle, and the rate fell as more load was offered.

## Method

Eight `serve --machines` on loopback, with eight partitions, two copies, 2 GiB and `--max-hosts 80`. A preloaded library logged each request of the gateways with its server, thread and call stack.
For overload, it also limited each server process to 1,000 messages a second, and the failover timeout was 3 s. A *request* is a batch, a query to a backup, a poll or a handshake.
The machine had a load average of 90 to 420 on 32 cores, so only counts mean much.

## 64 idle gateways

One run of 12 s.

| Purpose | Requests/s of each host | Servers |
|---|--:|---|
| Polls of the replicas | 8.0 | All |
| Lookup of the token file, and its query to the backup | 6.0 | **One partition** |
| The clock word of the tick's partition | 4.5 | All in turn |
| Heartbeat | 4.0 | The home partition |
| Monitor and census | 3.0 | All |
| Sample of the space | 2.7 | All |
| Retention request | 2.0 | Random |
| Poll of the next member, with its handshake | 2.0 | All in turn |
| Orphan sweep | 1.3 | All |
| Total | 33.5 | |

The two machines of the token file's partition got 403 and 420 requests/s, and the others 214 to 225. **So the hot partition exists, but it does not explain the 29,000 segments:**
1,000 hosts add 3,000 requests/s to each of the two, beside a mean of about 1,500. The fast polls of stalled hosts could, at 6,250 a second for each replica. That is a guess.

The token poll is unchanged. Once a pool has tokens, each listener also loads the revocation request once a second from a fixed partition, which this run did not include.

| Option, by reasoning only | Why not |
|---|---|
| Poll only while requests arrive | Busy hosts still poll. A loopback listener must also notice the first token, so an anonymous request after a pause would depend on that partition |
| Poll every 750 ms | A delay of 250 ms, not 667, would keep such a listener open after `token create` has returned |
| A version of the table in each partition, loaded with the heartbeat | The real fix. It takes a level, and a revocation would have to write to all partitions, or wait for those that are down |

## 32 gateways under overload

`bench --rate 1000 --sizes 3k --clients 32 --hot-directories 1` for 15 s, counted until the last reply. No search found a writer during these runs.
The same limited servers sustain a rate of 100 with 25 requests for each operation, most of them periodic, and 260 polls/s.

| Code | Completed operations | Requests for each | Requests of searches for a writer | Polls |
|---|---|---|---|---|
| Before | 3,808; 4,370; 4,398* | 38.6; 37.3; 32.7* | 62,369; 69,271; 63,571* | 44,932; 48,041; 37,778* |
| With one searching thread | 7,283; 8,489; 4,259* | 14.2; 12.0; 18.4* | 10,307; 10,403; 5,161* | 39,552; 28,311; 30,033* |
| Also with the adaptive stall timeout | 10,395; 10,042; 3,492* | 8.7; 8.8; 18.7* | 11,458; 11,520; 4,919* | 10,456; 12,444; 23,996* |

\* While the load average rose to 420. Round trips then probably exceeded the longest stall timeout, and the second change gained nothing for each operation.

**Searches for a writer were 42% of all requests.** Slow servers keep all writers busy, and up to 32 threads of each host then read the host records and owner words of all partitions, found nothing, and repeated that a second later.
Now only one thread searches between a failure and the next success. A host that finds writers still adds 32 at once. `WriterSearchTest` counts the batches.

**Polls were then up to 38%.** A request that waits 100 ms in a queue makes its host poll both replicas at the [fast period](../core/poll-rate.md), which lengthens the queue.
The stall timeout is now three round trips of the primary's polls, from 100 to 400 ms. The round trip is the smaller of the average and the latest sample, so a single pause does not raise it, and a failed poll resets it.
The cost: if a primary was slow and then goes silent, a host can notice the failover, or ask for a handover, up to 300 ms later. `ManyHostsTest.StallTimeoutFollowsTheRoundTripOfThePrimary` covers the rise and both resets.
A limit of 1 s with the plain average completed 10,510 operations with 10,250 polls in one run. That is no better, and would delay failovers.

**A wrong guess:** that a batch of 32 owner words spans many partitions. The records of a partition are contiguous, so it spans one or two.

## What remains

- Handshakes are at most 4% of the requests, so new sockets are no large amplification here.
- The first search of a burst still runs on 32 threads. In one run that could still borrow writers, searches were half of the batches even with the first change.
- At a low rate, the reclaimer's returns and refills of reservations and the evictor's loads of the usage were a third to a half of all requests. Both go to all partitions.
- All hosts commit a tree's usage to the partition of its record: about 45 commits/s of 32 hosts. The interval grows with the host count.
- None of this was measured with 1,000 hosts or on separate machines.
