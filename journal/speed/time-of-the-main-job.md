# Where the time of the main job goes, with 1,000 hosts

## Question for separate machines

On one machine, 1,000 hosts and their servers share the cores and have no network, so it cannot show which of them waits for which.
With 1,000 hosts and two copies, how far is the main job from the hardware's limit, and is that member 0's processor, its network, or the hosts?
The answer decides whether partitions come before the work on each request's cost.

The smallest set-up that answers it has 8 servers, as in the earlier measurements, and 50 host machines with 20 gateways each.

## Answer

**The pool does not reach full size, and at a quarter of it everything waits for member 0.** Partitions come first, together with a join and a monitor whose traffic does not grow with the host count.

Commit 90fca26c ran once for each row, through `bench/farm/`. Hosts had 4 cores and servers 8. All were virtual machines whose network is a tunnel in user space, with a round trip of 2 ms.
Member 0's machine lost 29 to 45% of its processor time to its hypervisor, and sent at most 48 MB/s. The same set-up was over four times as fast in [earlier measurements](farm-bottlenecks.md), so trust the ratios and not the times.

1,000 hosts failed to join twice:

- **With 8 servers,** each of the six data machines ran out of descriptors at its limit of 20,000, within two minutes. A host keeps several connections to each of 30 members. Some gateway exited on every host machine.
- **With 5 servers,** which have one member each, 502 hosts had joined after 296 s, and I stopped the run.

The load therefore ran on **250 hosts and 5 servers**, with two copies. It is `poolfs bench`'s default mix of small objects, and every byte was verified. There was no error and no wrong answer.

| Phase | Limit | Half finished | 90% | Last | Typical request; slowest 1% | Member 0's machine, up to the 90% | Host machines |
|---|---|--:|--:|--:|---|---|---|
| 1,000 hosts join at once | 1.2 s | 296 s, of the hosts | Not reached | Not reached | | Sends 39 MB/s, near its maximum. Computes 35%, stolen 33%, idle 33% | Idle 79% |
| 250 hosts join, 10 each second | 25 s | 12 s, of the hosts | 26 s | 29 s | | | |
| 400,000 operations, offered in 2 s | 15 to 24 s | 106.0 s | 108.0 s | 112.6 s | 1.0 s in the gateway, as a mean | Sends 25 MB/s. Computes 40%, stolen 39%, idle 22%. 4,000 requests/s of 1.7 ms each | Idle 76%, stolen 13%, computing 9%, in the tunnel 2% |
| The same on sharded nginx, one copy | | 14.3 s | 14.6 s | 14.9 s | | Sends 48 MB/s | Idle 75% |
| 1,500 operations/s for 15 s | 15 s; one round trip for a hit, two for a store | 15.1 s | 15.2 s | 15.3 s | Hit 53 ms; 373 ms. Store 99 ms; 780 ms | Sends 22 MB/s. 7,400 requests/s of 0.24 ms each | Idle 82% |

No machine spent a measurable time on its disk.

**How the limits were counted.** A join must read the host table once, which is 48 kB, and 1,000 of those take 1.2 s at the 39 MB/s that member 0 sent. The lower limit of the load is nginx's time on the
same servers. The upper adds the second copy: 0.85 GiB of writes is sent and received once more, beside 2.85 GiB, which is 1.6 times the traffic. So the load takes **4.7 to 7.5 times its limit**.
nginx ran beside the pool's 250 idle hosts, whose polls loaded one of its five servers.

**What the hosts waited for.**

- Member 0. The four data machines were idle 56 to 84% of the time, sent 7 MB/s each, and answered in 23 to 52 µs. A bare round trip took 2.2 ms to one of them, and 19 ms to member 0.
- A request took 8.5 batches under overload and 6.8 at the low rate, including each host's background work. On one machine with three hosts it takes 1.5. At 6 operations/s, a host's caches are stale at
  every use, and its own polls outnumber its requests. I did not separate the two.
- In the join, all hosts choose the first free record, and each loser loads the whole table again. Each joined host loads it once a second too. Member 0 sent 23 MB for each completed join.

**Why the last ones were last.** The tail is short: 4.6 s of 113. The last five machines lost 16 to 52% of their processor time to the hypervisor, and the first five 1 to 10%. They had the same work, and no fault.

**Wrong guesses.** On one machine, 1,000 hosts join in 24 to 29 s, so I expected a minute here. Loopback hides that the cost of the collisions is bytes. I also expected the first failure on member 0, and it came on the
data machines, from the five members that each of them has from six machines on.

**What stands in the way,** in this order:

1. The monitor's 48 kB for each host and second is 48 MB/s with 1,000 hosts. That is all that this member 0 can send, before any work.
2. The join's collisions.
3. A connection for each waiting request and member.
4. One server for all metadata.
