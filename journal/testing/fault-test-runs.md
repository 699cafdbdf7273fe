# Runs of the fault test

These runs of the [fault test](../../docs/guarantees.md#the-fault-test) precede replication and eviction by the hosts.
All but [Separate machines](#separate-machines) also predate cache trees and striping.
`fsck` passed after each of those, and none had a violation. The
machine was a 32-core AMD EPYC virtual machine with Linux 7.3, FUSE over io_uring and the pool in DRAM. All
mounts and clients share its cores, so the latencies include waits for a CPU: read them against the
fault-free runs, and see [Performance](../../docs/reference/performance.md) for speed.

## Survivors' latency

48 mounts, p99 / maximum in ms, from the first call of a job to its last, on hosts that had no fault during
the job. Refused jobs are not counted. `poolfs_fault run SCENARIO --seconds 8`, and 30 for the pauses (the
short lease is 10 s). Mapped hosts ran at the peak load. Remote hosts ran at `--load 0.5`, of which
`one-name` sustained 86%.

| Scenario | Mapped publish | Mapped hit | Remote publish | Remote hit |
|---|---|---|---|---|
| `fault-free` (3 runs mapped, 2 remote) | 0.8 / 26–31 | 0.6 / 9–12 | 4.8–5.5 / 42–44 | 3.0–3.7 / 31–48 |
| `one-directory` | 1.0 / 33 | 0.7 / 11 | 5.8 / 56 | 3.3 / 37 |
| `one-name` | 0.8 / 39 | 0.7 / 12 | 89 / 237 | 47 / 164 |
| `rename-steps` | 1.8 / 41 | 1.0 / 28 | 9.4 / 50 | 6.2 / 40 |
| `kill-after-return` | 1.0 / 20 | 0.7 / 6 | 6.1 / 47 | 3.9 / 49 |
| `exhaust-table` | 1.7 / 15 | 1.1 / 8 | 102 / 240 | 41 / 208 |
| `exhaust-records` | 2.7 / 34 | 1.6 / 7 | 54 / 116 | 23 / 78 |
| `exhaust-words` | 2.7 / 15 | 1.9 / 15 | 25 / 49 | 15 / 51 |
| `exhaust-listings` | 1.3 / 19 | 0.9 / 25 | 13 / 60 | 8.8 / 47 |
| `exhaust-data` | 1.9 / 28 | 1.1 / 16 | 16 / 46 | 8.7 / 35 |
| `pause`, busy machine | 3.8 / 373 | 2.9 / 408 | 21 / 56 | 16 / 60 |
| `pause-beyond-lease`, busy machine | 3.3 / 370 | 2.5 / 322 | 22 / 80 | 16 / 77 |

In the last two rows, a low-priority program kept 16 CPUs busy. Beside it, a fault-free remote run gave
22 / 63 and 15 / 57, and remote hosts saturated at a load of 0.66.

`rename-steps` killed a mapped host at 144 points: 125 renames were completed by others, and 19 disappeared.
For remote hosts the counts were 9 and 93.

## Thirty minutes of random faults

`poolfs_fault run random-faults --seconds 1800`, with 48 mounts:

| | Mapped, `--load 0.2` | Remote, `--load 0.05` |
|---|---|---|
| Calls | 15.4 million | 3.8 million |
| Kills and restarts | 442 | 404 |
| Pauses, server restarts included | 468 | 465 |
| Violations, leaked units | 0, 0 | 0, 0 |
| Survivors' publish, p99 / maximum in ms | 11 / 144 | 21 / 197 |
| Survivors' hit, p99 / maximum in ms | 8.3 / 166 | 15 / 156 |
| Anonymous memory of a daemon that is never killed, every 5 minutes, in MiB | 11.9, 12.3, 12.5, 12.6, 12.7, 12.7 | 24.6, 25.0, 25.4, 25.6, 25.9, 26.1 |
| Its growth in the second half; the test allows 10% | 1.8% | 2.6% |

The two runs shared 16 CPUs with each other and with other work.

## Separate machines

At commit 38ae4fb: three servers and eight hosts on virtual machines with a round trip of at least 3 ms, a striped pool of
1.5 GiB and a 6 s lease. Each host ran six clients in a cache tree, through its mount and HTTP, and two lock clients. Four hosts
used io_uring and four `/dev/fuse`. Two had `--allow-other`, and two had clients under `poolfs run`. One replaced
directories every 16 s. The network made the hosts coalesce their batches.

| Target | Faults in 447 s |
|---|---|
| Hosts | 31 kills, 21 pauses of 1.5 s, 42 of 9 s, at least five fences, and a power loss with the clients |
| Each server | A kill for 3 s, a pause of 7 s, and a partition of 8 or 22 s |
| Member 0 | Also a pause of 22 s, and a power loss that kept the pool's memory |
| Network | Two one-way partitions of four hosts for 25 s, and 15 s with 2% loss of the servers' packets |

In 1,080,047 calls, no change was lost, no read was wrong, every name was linearizable, and `fsck` passed. The checker rejected three errors:

- A `PUT` whose host was paused beyond the lease got 404 and published nothing. The status is now 503 (`HttpExpiryTest`).
- Two calls got EIO, as documented, on a host that the test had fenced without recording it.

| Survivors' latency in ms | Publish | Hit | Miss | `PUT` | `GET` |
|---|---|---|---|---|---|
| p50 / p99 / maximum | 33 / 193 / 872 | 15 / 62 / 1,385 | 7 / 32 / 1,461 | 11 / 68 / 1,294 | 6 / 26 / 453 |

These include the packet loss. The longest hits and misses waited for their own host's removal of a directory, which took 1.5 s at that commit. The network
is a tunnel in user space, and the machines' speeds differ by up to a factor of 2.

## A full pool on separate machines

With one server and eight hosts, one host kept the data heap full by appending to a file. The three runs have 574,406 calls
of the workload and no violation. Each run with faults had 42 kills, 42 pauses of 1.5 s and 14 of 9 s.

| Survivors' p50 / p99 / maximum in ms | Writes refused | All writes | Refused writes | Other calls |
|---|---|---|---|---|
| Appends of 64 KiB, no fault for 45 s | 46% | 80 / 237 / 388 | 105 / 254 / 348 | 16 / 80 / 250 |
| Then two hosts paused for 30 s | 42% | 58 / 184 / 255 | 82 / 201 / 255 | 13 / 65 / 181 |
| Appends of 64 KiB, with faults | 41% | 57 / 161 / 528 | 78 / 173 / 528 | 14 / 60 / 424 |
| Appends of 1 MiB, with faults | 4% | 10 / 162 / 785 | 92 / 245 / 397 | 13 / 65 / 267 |

A write that lacks space frees removed and truncated files itself, and competes with other hosts for what it
frees. The longest writes came before any fault, just after 47 MiB of the appended file were truncated. One such
write has taken 1.5 s, which the checker would count against P3 if it spanned a short pause.

## Cross-check with Porcupine

`poolfs_fault export` prints each name's operations on a compare-and-swap register. Porcupine 1.3.0 accepted
all 8,132 registers, with 1.2 million operations, of four records: two from separate machines, `rename-steps`
and `pause-beyond-lease`. It did not decide the single register of `one-name` within 10 s. With 300 reads of
one record falsified, both checkers rejected 299 registers. The translation from calls to operations is
common to both.
