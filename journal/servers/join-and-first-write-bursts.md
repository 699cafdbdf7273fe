# A thousand hosts join, and write to one new directory

**The problem.** On separate machines (32 servers, 32 partitions with two copies, `--max-hosts 1280`, round trips of 2 to 7 ms, at most about 70,000 packets/s for a server),
1,000 hosts joined in a median of 8.8 s, and the last after 18.5 s. One PUT each into one new directory of a cache tree took a median of 8.7 s, and the last 21.3 s. Formatting took 311 s,
and a mount in that time failed. The targets are 5 s and 1 s.

The numbers below are counts, from the simulator and from processes on one heavily loaded machine. This entry has no time from separate machines after the changes.

## First writes

Reading the path showed three causes.

1. **Every host prepared the distributed directory.** Each loaded a word of every copy of the parent, and refilled its reservations in all partitions, before one commit won.
2. **That preparation was sequential.** Each partition took a load of the reservation and two refills of two round trips, and each refill repeated the body. All hosts started at partition 0, so they met at one server and its 16 usage lines at a time.
3. **All unnamed files were in one partition.** An upload takes its space before it creates a directory, in the partition of the missing directory's name.

| Cause | Change |
|---|---|
| 1 | `CreationClaim`: before its first request to all partitions, a `mkdir` claims the name by a CAS on an advisory word. The others poll that word at 16 to 64 ms, and then find the name. After about 270 ms, one of them takes the claim over |
| 2 | `Allocator::prepare_all_partitions()` loads all reservations in one batch, and refills them in one transaction. Each conflict halves the number of its partitions, so it cannot starve on the usage words |
| 3 | Below a missing directory with a name of under 32 characters, the object's own name selects the partition. The cost is that the first file of such a directory may be in another partition than its name |

In the simulator (`WriteBurstTest`), with 5 ms for a batch and no limit on a server's rate. Requests are for each host, and round trips are until the last host has finished.

| Hosts × partitions | Changes | Requests | Of those, to the busiest server | Round trips |
|---|---|--:|--:|--:|
| 1,000 × 32 | none | 365 | 129 | 352 |
| | all | 93 | 19 | 166 |
| 128 × 16 | none | 235 | 87 | 223 |
| | all but 1 | 243 | 26 | 166 |
| | all but 2 | 103 | 35 | 243 |
| | all but 3 | 89 | 55 | 137 |
| | all | 87 | 18 | 141 |
| 2 × 32 | all but 2 | 439 | 83 | 277 |
| | all but 3 | 279 | 43 | 79 |
| | all | 283 | 26 | 103 |

166 round trips are 0.8 s at 5 ms, so the target is missed at 7 ms. One host alone needs 72, and 64 hosts for each copy of an existing directory need about 75 for its shard table, which is unchanged.

**Rejected.**
- Creating the directories first, publishing in one commit, and removing them after a refusal. It has the fewest requests, and it was written before [bugs/refused-put-leaves-directories.md](../bugs/refused-put-leaves-directories.md) showed that this removes directories that another host has confirmed.
- A priority request as the claim. Its waiters poll every 4 ms, which for 1,000 hosts exceeds the packet rate of the server that the claimant needs.
- Creating a local directory, and distributing it afterwards. More than 16 names arrive first, so it could only overflow.

**Wrong guesses.** The first claim ended by storing the all-zero word, so that the next one needed a single CAS. The simulator's check of R1 refused that, and a claim now takes up to two.
The first test let the host that had created the tree take part. It had reservations everywhere, won at once, and hid causes 1 and 2.
The simulator also added up the delays of the parts of one batch. They now overlap.

## Joins

A join opened the members one after another, and closed its sockets between the steps. By the code, each member cost sequentially: the status of its replicas, a probe, and a new socket each for the label,
the verification of the run, the host table and the new incarnation. That is about 20 round trips for each member, or 3 s for 32 members at 5 ms, with all hosts at the same server at the same time.

- Members are opened on 16 threads, and so are the sockets of a new incarnation.
- `RemotePool::hold_socket()` keeps one socket from the opening until the host has its own.

With 16 gateways, 4 servers and 8 partitions in one network namespace, a join opened 82 connections before and 62 after, and both sides sent 1,829 and 1,490 TCP segments (one run each).

Two loads for each member are still sequential, the label and the run word. Each of a host's workers still sends two requests to every partition.

## Formatting

Each worker's emergency reserve took transactions in each partition: 7,680 × 32 × 2 of them, of two round trips each. Nobody else uses a pool that is being formatted, so
`plan_emergency_reserves()` now computes the reservation, bitmap and usage words, and they are stored in batches of 8,192, with the host records. The units are the same ones; only the transaction IDs differ.
With 8 partitions and 32 hosts, formatting sent 19,500 TCP segments before and 2,500 to 3,200 after. `fsck` accepts the pool.

`mount` and `gateway` now wait for an unformatted ring for the reconnect timeout, as for an unreachable server.
