# Partitions on separate machines

## Questions

One 32-core machine cannot answer these, since hosts, servers and the load share its cores, and its loopback has neither a packet limit nor a round trip.

1. Do 1,000 hosts sustain 200,000 operations/s with two copies, also while a server is destroyed and 100 hosts are killed? Do they join within 5 s?
   One machine saturates at about a quarter of that rate. The smallest cluster that can: 32 servers, because one machine's network passes about 26,000 requests/s,
   and 50 host machines for the 100 cores of the gateways, their tunnels and the load.
2. Does the throughput grow from 8 to 16 servers, and how do throughput and p99 compare with sharded nginx and with 19255a7? That needs 16 servers and 24 host machines.
3. Is a record of calls on separate clocks and kernels free of violations, with network partitions and lost servers? Six servers and six host machines suffice.
4. Does a durable ring lose nothing when all its machines lose power, with a real kernel's page cache? Three of those servers suffice.
5. After the fixes that the first run caused: how long do 1,000 joins and first writes take, and does the loss of a server and 100 hosts give an error at a rate that these machines sustain?

## The machines

Virtual machines, whose traffic passes a tunnel in user space. A miss took 2.4 to 7 ms on an idle pool. **The hypervisor took up to 40 to 70% of a machine's CPU time in nearly every run**,
and nginx alone varied from 32,000 to 97,000 operations/s. So only the ratios within a round mean much, and a faster network could give other ones.

## Questions 1 and 5: 1,000 hosts

32 servers with one partition each and two copies, and 20 gateways on each of 50 machines. Objects are small, and the pool is not full.

| | First run, 51bfea09 | Second run, 09bc6107 | Target |
|---|---|---|---|
| Cores of a server; of a host machine | 6; 6 | 5; 4 | |
| Formatting, s | 311 | 50 with the servers' start | |
| The median and the last join, s | 8.8; 18.5 | 9.0; 10.5 | 5 |
| The median and the last first write to a new directory, s | 8.7; 21.3 | 1.7 and 2.0; 2.9 and 3.1 | 1 |
| The highest rate, operations/s | 40,000 sustained; 42,000 when offered 100,000 | 5,400 sustained; 16,000 when offered 20,000 or 40,000; 11,000 when offered 80,000 | 200,000 |
| The median hit and publish at a low rate, ms | 7.5; 37 at 10,000 | 9.4; 20 at 5,400 | |
| Most steal of a server; of a host machine, % | 40; 54 | 60; 65 | |

The first run found four things that one machine had not:

- The format, the joins and the first writes: see [the bursts](../servers/join-and-first-write-bursts.md).
- A publish took five round trips, because of the [reservations](reservations-in-many-partitions.md).
- Offered 100,000 operations/s with cold hosts, the pool completed 42,000, and some requests took a minute. Nothing was wrong, but it did not degrade gracefully.
- One server that I sampled passed 29,000 segments/s each way with *idle* hosts, which is 40% of what its tunnel can. An idle gateway sent about 50 requests a second, counting those to backups.
  Every listener looks up the token file three times a second, on one partition. That is my guess for this server. [A later count](idle-and-overload-traffic.md) confirms a hot partition, but a smaller one.

**The rate is missed by a factor of 5 to 12, and I cannot say how much of that is poolfs.** The second run had a quarter fewer cores and more steal, and I ran no nginx beside it.
But the rate *fell* as more was offered, and the servers' descriptors rose from 4,000 to 14,000. So overload makes hosts do more work: they open sockets, poll stalled servers and borrow cold writers.
[A count under a packet limit](idle-and-overload-traffic.md) found the searches for a writer and the polls.

In the second run, a server was destroyed and 100 hosts were killed in the same second, at 5,400 operations/s of the other 900. **No healthy host got an error or a wrong answer.**
The longest request of that second took 1.004 s. One took 4.6 s nine seconds later, for a reason that I do not know. The p99 of the other servers was not measured separately.

## Question 2: against nginx and 19255a7

48 hosts on 24 machines, with the code of 12e13b31, and 4 cores on each machine. Cells are medians of three alternating runs of 10 s, with their range, in 1,000 operations/s.

| Load | nginx | 19255a7 | Partitions | Target |
|---|---|---|---|---|
| Small objects, two copies, 8 servers | 68 (53 to 97) | 17.7 (10.0 to 18.6) | 16.0 (14.8 to 22.3) | |
| The same with 16 servers | 78 (76 to 81) | | 11.6 (10.2 to 20.4) | 1.8 times 8 servers |
| Real sizes, one copy | 32.3 (30.0 to 33.9) | 18.5 (11.0 to 20.9) | 18.2 (15.5 to 18.3) | 1.5 times nginx |
| Real sizes, two copies | | 7.7 (7.0 to 9.8) | 8.1 (6.1 to 10.2) | nginx's |
| Mounts offered 20,000, one copy | | 8.9 (7.6 to 17.7) | 5.1 (1.5 to 8.9) | Half the p99 |
| The same with two copies | | 3.1 (2.4 to 9.3) | 2.6 (1.9 to 2.8) | |

**Every target is missed, and partitions gained nothing here.** The busiest server had 1.2 times the mean CPU time, against 1.8 to 2.0 before, but no server was the limit.
The hosts' machines had the most steal, and 16 servers were no faster than 8, as for nginx. No mount sustained the peak, so its p99 only measures a queue. I did not run 256 against 48 hosts.

Mounts were slower than with stripes. I suspect the renames and lookups between partitions, and that requests to many partitions rarely share a packet. I took no profile.

My first attempt used `--max-hosts 320` on a pool of 8 GiB, and 64 clients for each host. It reached only 7,700 (7,600 to 13,300), against 16,300 and 17,500 for 19255a7, and two runs refused requests with 503.
Such small partitions give each host two writers, and a borrowed one is cold in every partition. With `--max-hosts 64` the same load reached 32,000, at a time of less steal.
So a small pool with many host records is a regression whose size I do not know. `--busy-rate 0` gave 19,900 against 18,500 with 8 clients, and 29,600 against 32,500 with 64, in one run each.

## Question 3: a record under faults

12 mounts with listeners on six machines made 68,773 calls in 240 s, on 09bc6107. One server at a time was cut off from the servers, cut off one way, cut off from the hosts, restarted empty, and destroyed and replaced.
The checker found no violation, with clocks known to within 12 ms, and `fsck` passed. The longest call took 4.1 s. A planned cut from all machines ended before the record began.

## Question 4: power losses

A durable ring of three machines lost power 34 times in 240 s, all machines at once, 3 to 9 s after the previous start. A start takes about 3 s, so some losses may have met a recovery.
Six gateways made 33,023 `PUT`s of 100 bytes to 300 kB, and read and deleted most of them again. No request failed, the 3,600 remaining objects and the last 18,000 deletions were right, and `fsck --data` passed.
These power losses drop what was not synchronized, but tear no block.

## The published comparison with version 1.2

The manual had these details at 3dff1cef, and now has a summary. Commit 514c5d77 recorded the table.

On one 32-core AMD EPYC machine over loopback, with one core for each server in the first three rows:

| | Version 1.2's layout | Partitioned | Command |
|---|--:|--:|---|
| Small objects over HTTP, 4 servers, operations/s | 45,000 to 50,000 | 76,000 to 82,000 | `bench/partition-scaling` |
| Through mounts, 8 servers | 8,700 to 9,500 | 15,400 to 16,400 | |
| There, the busiest server's CPU time to the mean | 6.4 | 1.1 | |
| Writing 1 GiB with two copies, MB/s | 400 | 340 | `bench/large-files` |
| Reading it | 960 | 1,150 | |

Those figures do not carry over to a slow network. On virtual machines with a round trip of several ms and heavily shared CPUs, partitions gave 48 hosts the same rate over HTTP as version 1.2,
and 0.6 to 0.8 of its rate through mounts. 1,000 hosts on 32 servers sustained at most 40,000 operations/s there, and less when more was offered.
[The journal](partitions-on-machines.md) has those runs.

A host has two to eight writers: one for each MiB that a partition has for each of `--max-hosts`. So keep `--max-hosts` low on a small pool.
