# Running comparisons and histories on separate machines

## Question

Partitions have run only on one machine, where hosts and servers share their cores and have no network. Does their throughput grow with the servers, do 1,000 hosts sustain
200,000 operations/s through a failover, and is a history across machines linearizable? That takes about 60 loads on up to 82 machines, so the scripts had to work at the first attempt.

## Start times

| Option | Result |
|---|---|
| A fixed time slot for each phase | Not built. The machines' speed varies severalfold, and in [an earlier run](replication-on-machines.md#the-cost-94f8048) two loads missed their start |
| The machines agree on the next start time when all have finished a step | Chosen. The same connections collect the histograms, so one machine prints the merged result at once |

## The latency of the servers that did not fail

`poolfs bench` cannot show it: a client that waits for the failed server delays its next requests to all servers. Selecting the fast requests afterwards would be circular.
So each host machine also has one thread for each partition, which stores, fetches and deletes one name through a gateway of the load.

The first version took `st_ino` modulo the partition count for a name's partition. That was wrong, since `st_ino` is a serial number, and it went unnoticed with 12 partitions.
With 32, the names reached only 29 remainders. The `ETag` has the inode number. A control with almost no load then separated the groups: 12 ms for the other partitions in the
second of the failure, and 491 ms for those of the failed server.

## Clocks

The checker needs the order of calls on different machines. Wall clocks agree only within tens of ms, which is longer than most calls. So each machine asks machine 0 for its monotonic time
20 times a second. That time was read between the request and the reply, and the offset is assumed to drift by at most 0.1%. The merge widens each call by these bounds, and fails if they contradict each other.
Widening can hide a violation that is shorter than a round trip, and cannot create one. The check of overlapping range locks would need narrowed intervals, so that workload is left out.

In network namespaces whose clocks differed by 1,000 s, the uncertainty had a median of 0.3 ms. 31,188 calls, with one server cut off and another one lost, had no violation. `falsify.py` had candidates for 14 of its 24
alterations, and the checker reported all 42 trials. The other ten need workloads that this record lacks, or a time without a declared fault.

## What the rehearsal found

One heavily loaded machine ran all of it, in network namespaces. A server's link was removed, so that it failed silently.

| Servers, partitions, gateways | Operations/s | Other partitions' p99: usual; in the failover | Longest request | Descriptors of a server for each host |
|---|--:|---|---|---|
| 6, 12, 40 | 4,000 | About 9 ms; 402 to 498 ms, in three runs | 0.76 to 0.99 s | 13 to 30, and 39 in a closed loop |
| 32, 32, 100 | 8,000 | 5.0 ms; 9.8 ms, in one run | 0.71 s | 6 |

- **Requests to healthy partitions wait for the failed server.** With a failover timeout of 5 s, a gateway's stacks showed why. Its writers were all blocked, and `WorkerSet::add_writer` reads the host table of all partitions.
  A hit takes that path too, when it saves pending access times. One thread also waited in the refresh of the token table.
- In one of about 30 such runs, a request through a healthy gateway had not returned after 13 s. There is no stack of it, and the cause is unknown.
- A gateway had 12 to 35 threads and 24 to 46 MiB, and took 0.3 to 0.5 ms of CPU time for a small operation. The servers together took 0.2 to 0.4 ms.
