# Polls and sockets of 1,000 hosts

## Problem

Two limits of a host were constants, and their sums over 1,000 hosts exceed a server of the test farm, which passes 26,000 exchanges a second and has 20,000 descriptors.

- A stalled host polled both replicas every 20 ms. All hosts of a partition stall in a failover, so the backup would get up to 50,000 polls a second while it claims its ticket.
  Without a backup, they would send 4,000 a second for the whole catch-up. This was found by reading, and was not reproduced at that scale.
- A host had up to nine sockets to each replica. Saturated servers with four replicas held 39 descriptors for each of 40 hosts.

## Options

| Option | Verdict |
|---|---|
| Lower constants for pools with many partitions | The partition count says little about the hosts, and a small farm would lose for nothing |
| Exponential backoff of the polls | The first 200 ms of a failover would be as bad as before |
| The server holds a poll until its role changes | The fewest packets, but each silent poll would occupy a thread of the host, and polls also measure round trips |
| **The status names the polling connections, and the replica's share of the descriptor limit** | Chosen. A replica of level 0 sends neither, and its hosts keep the constants |

| Hosts | Fast period | Without a backup | Requests in flight, with 20,000 descriptors for 4 replicas; for 2 |
|--:|--:|--:|---|
| Up to 125 | 20 ms | 250 ms | 8; 8 |
| 500 | 80 ms | 480 ms | 7; 8 |
| 1,000 | 160 ms | 960 ms | 3; 7 |

A replica so gets at most 6,250 polls a second from 1,000 hosts, and they notice a failover 70 ms later on average. The period ends at 160 ms, because a backup forgets a stalled host after 200 ms (rule 17).
Three requests are the least with which no wait for a permit can [form a cycle](../servers/bounded-connections.md). The limit can fall while six started requests hold permits, so the limiter always admits two more than those.

## A search for a writer

A host that borrows a writer loaded the host records of all partitions, and then that writer's status words in all partitions. It now searches its home partition first, so in the simulator a partition gets at least two requests instead of five.
The status words remain, and [still wait](../servers/writers-during-failover.md) for a silent server.

## Not changed

An idle host of 64 partitions keeps 272 descriptors, against a design of 128: two for each replica. Closing the last socket for batches or queries would cost a handshake for each rare request, which takes more packets than the request.
A server with four replicas has 8,000 such descriptors for 1,000 hosts, which fit. The servers' event loops are still not shared between replicas: an idle one never wakes up.
